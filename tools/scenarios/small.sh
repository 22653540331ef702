# Writes scenarios on one small tier into the folder that the calling script was given.
set -eu
folder=${1:?give the folder to write the scenarios to}
mkdir -p "$folder"

# scenario NAME ['KEY = VALUE']... <<STEPS: each KEY replaces its line below, even one that is a comment.
scenario() {
    name=$1 edits=
    shift
    for line; do edits="$edits s|^\\(# \\)*${line%% *} = .*|$line|;"; done
    sed "$edits" >"$folder/$name.toml" <<END
name = "$name"
seed = 1
duration = "12s"
step = [
$(sed 's/.*/    { & },/')
]

[tier]
instances = 3
spares = 3
workers = 1
switches = 4
coordinators = 3
public_ips = 4
vips = 4
backends_per_vip = 16
max_flows_per_instance = 1_000_000
move_buffer = "64MiB"
udp_timeout = "120s"
port_hold_down = "2s"
# timing = { hold_deadline = "30ms" }
# autoscale = { min = 1, max = 6 }

[traffic]
flows = 30_000
new_per_second = 1000
pps = 30_000
nat_share = 0.5
udp_share = 0.1
reply_share = 0.5
flow_zipf = 0.8
clients = 5000
client_zipf = 0.7
servers = 5000
server_zipf = 1.0
sizes = [[64, 7], [576, 4], [1400, 1]]
elephants = { count = 0, pps_each = 0 }
idle_share = 0.0
same_switch_both_ways = false
edge = "vxlan"

[fabric]
switch_update_lag = ["0ms", "20ms"]
stragglers = { count = 0, lag = "0s" }

[expect]
rescale_within = "8s"
max_pause = "50ms"
outcome = "complete"
refusals = false
min_aborted_moves = 0
END
    for line; do
        grep -qxF "$line" "$folder/$name.toml" || { echo "$name: add the key of '$line' to small.sh" >&2; exit 1; }
    done
}

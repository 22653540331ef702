# shellcheck shell=bash disable=SC2015,SC2034,SC2086,SC2094,SC2154,SC2317
# The network, and the two boxes that can stand in the middle of it. The hosts are the same for both.

packages="iproute2 nftables conntrack ethtool tcpdump curl nginx-light iperf3 iputils-ping iputils-tracepath traceroute"
packages+=" mtr-tiny bind9-dnsutils dnsmasq-base wireguard-go wireguard-tools coturn ngtcp2-client ngtcp2-server vsftpd"
packages+=" wrk apache2-utils socat nmap hping3 openssl"
tools=(ip nft conntrack ethtool tcpdump curl nginx iperf3 ping tracepath traceroute mtr dig dnsmasq wireguard-go wg
    turnserver gtlsclient gtlsserver vsftpd wrk ab socat nmap hping3 openssl)

# A case may change these before `up`.
pool=203.0.113.0-203.0.113.3
settings=     # more top-level lines for ferry.toml
vip=198.51.100.1
far=198.18.0.2
box_mac=02:fe:00:00:00:01

# shellcheck source=tools/hosts.sh
source "$(dirname "${BASH_SOURCE[0]}")/../hosts.sh"

say() { [[ -z $* ]] || echo "$*" >&3; }
fail() { trap - ERR; say "$*"; exit 1; }
is_ferry() { [[ $box == ferry ]]; }
until_true() { for _ in {1..100}; do "$@" && return; sleep 0.1; done; fail "gave up waiting for: $*"; }
listening() { [[ $(on "$1" ss -Hlntu "sport = $2") ]]; }
counter() { on "$1" nstat -asz "$2" | awk 'NR > 1 { print $2 }'; }
set_on() { on "$1" sysctl -qw "${@:2}"; }    # only keys that belong to a network namespace

# host, the last byte of its underlay address, VNI, the switch that it enters at, its inner addresses
hosts=(
    "tenant    11 1 0 10.0.0.2/24   fd00:a::2/64"
    "router    12 2 1 100.64.0.2/24 fd00:b::2/64"
    "backend   13 3 2 172.16.0.2/24 fd00:c::2/64"
    "neighbour 14 1 1 10.0.1.2/24   fd00:d::2/64"
    "twin      15 4 0 10.0.0.2/24   fd00:a::2/64"
)

# As docs/real-clients.md says.
attach() {
    local host=$1 n=$2 vni=$3 port=$((14100 + $4)) v4=$5 v6=$6
    add_host "$host"
    lay_cable "$host" "$n"
    plug_in "$host"
    add_tunnel "$host" "02:00:00:00:00:$n" 1450 "$vni" "$port" "$v4" nolearning
    ip -n "$host" address add "$v6" dev vxlan nodad
    pin_gateway "$host" "${v4%.*}.1"
    pin_gateway "$host" "${v6%:*}:1"
    ip -n "$host" -b - <<END
route add default via ${v4%.*}.1
route add ::/0 via ${v6%:*}:1
END
    keep_order "$host"
    turn_offload_off "$host"
}

build_network() {
    ip link set lo up
    ip netns attach box 1
    # shellcheck disable=SC2086
    for host in "${hosts[@]}"; do attach $host; done
    ip -n backend address add 172.16.0.3/24 dev vxlan
    ip netns add internet
    ip -n router link add wan type veth peer name wan netns internet
    printf '%s\n' "address add 198.18.0.1/24 dev wan" "address add 2001:db8::1/64 dev wan nodad" "link set wan up" |
        ip -n router -b -
    printf '%s\n' "link set lo up" "address add $far/24 dev wan" "address add 198.18.0.3/24 dev wan" "link set wan up" \
        "address add 2001:db8::2/64 dev wan nodad" "route add default via 198.18.0.1" "route add ::/0 via 2001:db8::1" |
        ip -n internet -b -
    on internet ethtool -K wan tx off
    set_on router net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv4.conf.{all,vxlan}.send_redirects=0
    # So that a traceroute shows the box's behaviour, and not these hosts' limits.
    for host in router internet; do set_on $host net.ipv4.icmp_ratelimit=0; done
}

up_ferry() {
    cat > ferry.toml <<END
public = ["$pool"]
$settings
vips = [
    { address = "$vip:80", backends = [{ address = "172.16.0.2:80" }, { address = "172.16.0.3:80" }] },
    { address = "$vip:53", backends = [{ address = "172.16.0.2:53" }, { address = "172.16.0.3:53" }] },
    { address = "$vip:443", backends = [{ address = "172.16.0.2:443" }] },
]
[edge]
peers = ["192.0.2.0/24"]
routes = [
    { side = "tenants", prefix = "10.0.0.0/24", via = ["192.0.2.11:14100"], mac = "02:00:00:00:00:11" },
    { side = "outside", prefix = "0.0.0.0/0", via = ["192.0.2.12:14101"], mac = "02:00:00:00:00:12" },
    { side = "backends", prefix = "172.16.0.0/24", via = ["192.0.2.13:14102"], mac = "02:00:00:00:00:13" },
    { side = "tenants", prefix = "10.0.1.0/24", via = ["192.0.2.14:14101"], mac = "02:00:00:00:00:14" },
]
[tenants.twin]
vni = 4
routes = [{ prefix = "10.0.0.0/24", via = ["192.0.2.15:14100"], mac = "02:00:00:00:00:15" }]
END
    "$FERRY" up ferry.toml --host 192.0.2.1 || fail "the tier did not start"
}

up_kernel() {
    local host n vni switch v4 v6
    set_on box net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv4.conf.{all,default}.{send_redirects,rp_filter}=0
    for host in "${hosts[@]}"; do
        read -r host n vni switch v4 v6 <<< "$host"
        ip -b - <<END
link add to-$host address $box_mac mtu 1450 type vxlan id $vni remote 192.0.2.$n dstport $((14100 + switch)) nolearning
link set to-$host up
address add ${v4%.*}.1/32 dev to-$host
address add ${v6%:*}:1/64 dev to-$host nodad
neighbour add ${v4%/*} lladdr 02:00:00:00:00:$n dev to-$host
neighbour add ${v6%/*} lladdr 02:00:00:00:00:$n dev to-$host
route add ${v4%.*}.0/24 via ${v4%/*} dev to-$host onlink table $([[ $host == twin ]] && echo 4 || echo main)
END
        ethtool -K "to-$host" tx off
    done
    ip -b - <<END
route add default via 100.64.0.2 dev to-router onlink
route add ::/0 via fd00:b::2 dev to-router
route add local 203.0.113.0/30 dev lo
route add local $vip dev lo
rule add fwmark 4 table 4
END
    nft -f - <<END
table inet box {
    chain early {
        type filter hook prerouting priority raw
        ip daddr 192.0.2.1 notrack
        iifname to-twin ct original zone set 4
    }
    chain own { type filter hook output priority raw; ip daddr 192.0.2.0/24 notrack; }
    chain marks {
        type filter hook prerouting priority mangle
        iifname to-twin ct mark set 4
        iifname to-router meta mark set ct mark
    }
    chain inbound {
        type nat hook prerouting priority dstnat
        ip daddr $vip meta l4proto { tcp, udp } th dport { 53, 80 } dnat ip to numgen inc mod 2 map { 0: 172.16.0.2, 1: 172.16.0.3 }
        ip daddr $vip meta l4proto { tcp, udp } th dport 443 dnat ip to 172.16.0.2
    }
    chain strict { type filter hook forward priority filter; ct state invalid drop; }
    chain outbound {
        type nat hook postrouting priority srcnat
        ip saddr { 10.0.0.0/8, 172.16.0.0/12 } snat ip to $pool persistent
        ip6 saddr fd00:a::/64 snat ip6 to 2001:db8:1::1
    }
}
END
}

up() { build_network; "up_$box"; }

# Takes a Ferry tier back and forth between 5 instances and 1 until the case ends. The kernel has no such thing.
rescaling() {    # Forced, since a shrink under `bulk` overloads the instance that is left, and is refused otherwise.
    is_ferry || return 0
    { until [[ -e stop ]]; do for n in 5 1 3; do "$FERRY" scale $n --force >> rescales; done; done; } &
    rescaler=$!
    until_true grep -qs complete rescales
}

finish() {
    [[ ${rescaler:-} ]] || return 0
    say "[$(grep -c complete rescales) rescales]"
    touch stop
    wait "$rescaler" || fail "a rescale did not complete"
    "$FERRY" audit || fail "ferry audit found fault"
}

# Why a Ferry tier dropped or refused packets.
evidence() {
    set +eE; trap - ERR
    is_ferry && [[ -d .ferry ]] || return 0
    sleep 1    # The counters lag.
    grep -oh '192\.0\.2\.1:[0-9]*' .ferry/prometheus/* | sort -u | sed 's|.*|http://&/metrics|' |
        xargs curl -sm 1 > metrics
    awk -F'[" ]' '/^ferry_(switch|worker)_(dropped|refused)_total/ { n[$(NF - 2)] += $NF }
        END { for (why in n) if (n[why] && why !~ /not_ipv4|not_joined/) printf "{%s %d}\n", why, n[why] }' metrics >&3
    find .ferry -type f -name '*.log' -exec tail -n 200 {} + > tier-logs
    "$FERRY" down
}

# The process of one node of this case's tier: `pid_of switch 0`. Only this case's processes are visible.
pid_of() { pgrep -f "^$FERRY $1 .*--id $2( |$)"; }

# Serves /who, the client's address, and /file, 4 MiB, which takes 4 s as /slow and 8 s as /slower.
web() {
    [[ -e file ]] || head -c 4M /dev/urandom > file
    cat > "nginx-$1.conf" <<END
user root; daemon off; master_process off; pid /run/nginx-$1.pid; events { worker_connections 1000; }
http {
    client_body_temp_path /run; fastcgi_temp_path /run; proxy_temp_path /run; scgi_temp_path /run; uwsgi_temp_path /run;
    access_log off;
    server {
        listen 80 fastopen=64 backlog=1000; listen [::]:80; root .;
        location /who { return 200 "\$remote_addr\n"; }
        location = /slow { alias file; limit_rate 1m; }
        location = /slower { alias file; limit_rate 512k; }
    }
}
END
    on "$1" nginx -p "$PWD" -c "nginx-$1.conf" -e "nginx-$1.log" &
    until_true listening "$1" 80
}

# download HOST URL [CURL'S FLAGS]
download() { on "$1" curl -fsS -m 15 "${@:2}" | cmp - file; }

# Serves small.test, and big.test, whose answer is 2,700 bytes.
dns() {
    local text; text=$(printf 'x%.0s' {1..240})
    on "$1" dnsmasq -d -C /dev/null -Rh -z -P 4096 --host-record=small.test,192.0.2.99 \
        --txt-record="big.test$(printf ",$text%.0s" {1..11})" &
    until_true listening "$1" 53
}

# lookups HOST SERVER COUNT: prints how many were answered at the first try
lookups() { seq "$3" | sed 's/.*/small.test/' | on "$1" dig "@$2" +short +tries=1 +time=1 -f - | grep -c ^192.0.2.99 || true; }

# Prints the percentage lost.
ping_loss() { { on "$1" ping -q -W 1 "${@:2}" || true; } | grep -o '[0-9.]*% packet loss' | cut -d% -f1; }

# Runs the Python on its input. One script can have sockets on several hosts, so it can play both ends.
py() {
    python3 -c '
import ctypes, os, resource, select, struct, subprocess, sys, time
from socket import *
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
far, vip, args, libc = sys.argv[1], sys.argv[2], sys.argv[3:], ctypes.CDLL(None)
spaces = {name: os.open("/run/netns/" + name, os.O_RDONLY) for name in os.listdir("/run/netns")}
def sock(host, kind=SOCK_STREAM, bind=None, protocol=0, family=AF_INET, wait=5):
    assert libc.setns(spaces[host], 0) == 0
    made = socket(family, kind, protocol)
    assert libc.setns(spaces["box"], 0) == 0
    made.settimeout(wait)
    if bind: made.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1); made.bind(bind)
    return made
def listener(host, port, address="0.0.0.0", **more):
    made = sock(host, bind=(address, port), **more); made.listen(4096); return made
def accept(server): made = server.accept()[0]; made.settimeout(5); return made
def abort(connection): connection.setsockopt(SOL_SOCKET, SO_LINGER, struct.pack("ii", 1, 0)); connection.close()
def sh(command, host="box"):
    return subprocess.run(["nsenter", "--net=/run/netns/" + host, "sh", "-ec", command], check=True, text=True, stdout=-1).stdout
def checksum(data):
    total = sum(struct.unpack("!%dH" % ((len(data) + 1) // 2), data + bytes(len(data) % 2)))
    return struct.pack("!H", 0xffff - (total % 0xffff or (0xffff if total else 0)))
def verdict(good, words): os.write(3, (words + "\n").encode()); sys.exit(not good)
exec(sys.stdin.read())' "$far" "$vip" "$@" || fail
}

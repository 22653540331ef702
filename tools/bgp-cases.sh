# shellcheck shell=bash
# The cases of tools/tunnel-cases in which three switches, each on a host of its own, share one address. BIRD announces it
# as docs/bgp.md says, with the files of deploy/bird/, and the underlay's router spreads the flows by ECMP.

shared=198.19.255.1
hold_time_s=30
recipe=$(dirname "${BASH_SOURCE[0]}")/../deploy/bird
declare -A pid

# spawn NAME HOST COMMAND...
spawn() { nsenter --net="/run/netns/$2" "${@:3}" >> "$1.log" 2>&1 & pid[$1]=$!; }
end() { kill "-$1" "${pid[$2]}" && { wait "${pid[$2]}" 2> /dev/null || [[ $1 == KILL ]]; }; }

start_switch() {
    spawn "switch$1" "s$1" "$FERRY" switch --id "$1" --listen "198.19.1$1.2:7100" --edge $shared:14100 \
        --metrics "198.19.1$1.2:9701" --drain-timeout 2s --keys .ferry/keys --state-dir "state$1" --coordinators "$coordinators"
}
start_bird() { spawn "bird-$1" "$1" bird -f -c "$1.conf" -s "$1.ctl"; }
start_announcer() {
    mkdir -p "/run/announce-$1"
    spawn "announcer$1" "s$1" "$FERRY" announce --switch "198.19.1$1.2:9701" --bird "s$1.ctl" --state-file "/run/announce-$1/state.conf"
}

# bird_conf FILE HOST ROUTER
bird_conf() {
    echo "log stderr all; define FERRY_EDGE = $shared/32; define FERRY_HOST = $2; define FERRY_ROUTER = $3;"
    echo "define FERRY_AS = 65001; define FERRY_ROUTER_AS = 65000;"
    cat "$recipe/$1.conf"
}

# Whether the router sends to exactly these switches.
routed_to() { [[ $(ip -n underlay route show $shared | grep -oP 'dev s\K\d' | sort | xargs) == "$*" ]]; }
sessions_are_up() { [[ $(birdc -s underlay.ctl show bfd sessions | grep -c ' Up ') == 3 ]]; }
carries_traffic() {
    curl -s --noproxy '*' "198.19.1$1.2:9701/metrics" | awk '/^ferry_switch_packets_total/ { n = $NF } END { exit n < 300 }'
}

up_behind_bgp() {
    set_on underlay ipv4/fib_multipath_hash_policy 1
    found_tier 2
    coordinators=$(pgrep -af "$FERRY switch" | grep -oP -- '--coordinators \K\S+')
    local founder
    founder=$(switch_pid)
    bird_conf router 0.0.0.0 192.0.2.254 > underlay.conf
    for n in 1 2 3; do
        ip netns add s$n
        join s$n 198.19.1$n.2 198.19.1$n.1 2001:db8:1$n:
        ip -n s$n link set lo up && ip -n s$n address add $shared/32 dev lo
        # The hosts share one /run.
        bird_conf switch 198.19.1$n.2 198.19.1$n.1 | sed "s,/run/ferry-announce,/run/announce-$n," > s$n.conf
        echo "protocol bgp from ferry_switch { neighbor 198.19.1$n.2 as FERRY_AS; }" >> underlay.conf
        start_bird s$n && start_announcer $n
    done
    start_bird underlay
    until_true sessions_are_up
    routed_to "" || fail "a host with no switch is announced"
    for n in 1 2 3; do start_switch $n; done
    until_true routed_to 1 2 3
    kill "$founder"
    attach 1450
    for host in tenant outside; do ip -n $host link set vxlan type vxlan remote $shared; done
    until_true on tenant ping -nq -c 1 -W 1 100.64.0.2 > /dev/null
}

# Echoes numbered datagrams on 64 flows until the file `stop` exists, and fails unless each came back exactly once and
# its flow kept its public port. Nothing is retransmitted. Those that are sent while `lossy` exists may be lost.
traffic() {
    python <<'END'
import collections, selectors, time
server, clients = on("outside", SOCK_DGRAM), [on("tenant", SOCK_DGRAM) for _ in range(64)]
server.bind(("", 9)); server.setsockopt(SOL_SOCKET, SO_RCVBUF, 8 << 20)
ready, mappings, answers, owed, sent = selectors.DefaultSelector(), {}, collections.Counter(), set(), 0
for each in server, *clients:
    ready.register(each, selectors.EVENT_READ)
def receive():
    while events := ready.select(0.001):
        for key, _ in events:
            data, sender = key.fileobj.recvfrom(99)
            flow = int(data) % len(clients)
            if key.fileobj is server:
                assert mappings.setdefault(flow, sender) == sender, f"flow {flow} was remapped"
                server.sendto(data, sender)
            else:
                assert key.fileobj is clients[flow], f"an answer of flow {flow} went astray"
                answers[int(data)] += 1
                owed.discard(int(data))
def collect():
    deadline = time.monotonic() + 10
    while owed and time.monotonic() < deadline:
        receive()
    assert not owed, f"{len(owed)} of {sent} packets were lost, from {min(owed)} to {max(owed)}"
while not os.path.exists("stop"):
    # A fault is announced first, so that it cannot take a packet that was sent before it.
    if os.path.exists("warning"):
        collect(); os.rename("warning", "lossy")
    if not os.path.exists("lossy"):
        owed.add(sent)
    clients[sent % len(clients)].sendto(b"%d" % sent, ("100.64.0.2", 9))
    sent += 1
    receive()
collect()
assert len(mappings) == len(clients) and max(answers.values()) == 1
print(f"{sent} packets were sent, and {len(answers)} came back")
END
}

case_bgp_restarts() {
    up_behind_bgp
    traffic &
    local sender=$!
    for n in 1 2 3; do
        until_true carries_traffic $n
        end TERM switch$n
        start_switch $n
        until_true routed_to 1 2 3
    done
    until_true carries_traffic 3
    touch stop && wait $sender
}

# With the announcers stopped, nothing could put right a route that a reload had changed.
case_bgp_reloads() {
    up_behind_bgp
    end TERM switch3 && until_true routed_to 1 2
    for n in 1 2 3; do
        kill -STOP "${pid[announcer$n]}"
        for reload in configure "configure soft"; do
            birdc -s s$n.ctl "$reload" | grep Reconfigured > /dev/null || fail "BIRD did not reload"
        done
    done
    sleep 1
    routed_to 1 2 || fail "a reload changed the routes"
}

# suffer FAULT REPAIR: the router must leave switch 2 within the hold time, and lose nothing from then on.
suffer() {
    touch warning && until_true test -e lossy
    local began=${EPOCHREALTIME//[.,]/}
    $1
    until_true routed_to 1 3
    local took_ms=$(((${EPOCHREALTIME//[.,]/} - began) / 1000))
    echo "$1: the router left the switch after $took_ms ms"
    ((took_ms < hold_time_s * 1000)) || fail "that is over the hold time"
    rm lossy && sleep 0.3
    $2
    until_true routed_to 1 2 3 && until_true sessions_are_up
}

# The link keeps its carrier, so only BFD can tell.
cut_off() { on s2 nft 'table ip cut { chain i { type filter hook input priority 0; drop; }; chain o { type filter hook output priority 0; drop; }; }'; }
reconnect() {
    birdc -s underlay.ctl show protocols | grep 'BFD session down' > /dev/null || fail "it was not BFD that noticed"
    on s2 nft delete table ip cut
}

case_bgp_faults() {
    up_behind_bgp
    traffic &
    local sender=$!
    until_true carries_traffic 2
    suffer "kill -STOP ${pid[switch2]}" "kill -CONT ${pid[switch2]}"
    suffer "end KILL switch2" "start_switch 2"
    suffer "end TERM announcer2" "start_announcer 2"
    suffer "end KILL bird-s2" "start_bird s2"
    suffer cut_off reconnect
    touch stop && wait $sender
}

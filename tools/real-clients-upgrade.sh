# shellcheck shell=bash disable=SC2154,SC2034
# The part of tools/real-clients that upgrades every node to the program in NEXT, rolls it back, upgrades it again,
# finalizes the upgrade, and replaces every key.
limit=400

pid_of() { pgrep -f "/ferry $1 .* --id $2 "; }

is_ready() {
    curl -fso /dev/null --noproxy '*' "http://$(grep -zxA1 -e --metrics "/proc/$1/cmdline" | tail -zn1 | tr -d '\0')/readyz"
}

# Stops one node by SIGTERM, starts the installed program with the same arguments, and waits until it is ready.
restart_node() {
    local pid command
    pid=$(pid_of "$1" "$2")
    mapfile -d '' command < "/proc/$pid/cmdline"
    kill -TERM "$pid"
    while kill -0 "$pid" 2> /dev/null; do sleep 0.01; done
    "$PWD/ferry" "${command[@]:1}" >> "$1-$2.log" 2>&1 &
    echo $! > "$1-$2.pid"
    disown
    until_true is_ready $!
}

limit_hosts() {
    for host in tenant router backend; do on $host tc qdisc replace dev underlay root tbf limit 16m "$@"; done
}

# Does the router's job. Two switches keep no order between them, so the hosts' queues hold their packets meanwhile.
route_around() {
    limit_hosts rate 100bit burst 1600
    sleep 0.25
    nft "add table ip router; flush table ip router
        add chain ip router edge { type filter hook prerouting priority raw; }
        add rule ip router edge udp dport $((14100 + $1)) udp dport set $((14100 + ($1 + 1) % 3))"
    limit_hosts rate 200mbit burst 64k
}

all_vote() { "$ferry" status | grep -E '^quorum +3 of 3 voters in reach, and 2 needed$' > /dev/null; }

# Every node runs this program afterwards.
install_everywhere() {
    ln -sf "$1" ferry
    for kind in log-member coordinator; do
        for id in 0 1 2; do restart_node $kind $id; done
    done
    for id in 0 1 2; do
        route_around $id
        restart_node switch $id
        until_true all_vote
    done
    ./ferry roll | while read -r line; do
        [[ ! $line =~ ^Instance\ ([0-9]+),.*Restart\ it\ now ]] || restart_node instance "${BASH_REMATCH[1]}"
    done
}

says() { [[ $("${@:2}") == *"$1"* ]] || fail "${*:2} does not say: $1"; }

upgrade() {
    install_everywhere "$NEXT"
    says "Every node speaks" ./ferry upgrade
    install_everywhere "$ferry"
    says "No node speaks a newer one" ./ferry upgrade
    install_everywhere "$NEXT"
    says "Every node speaks" ./ferry upgrade
    says "No node speaks a newer one" ./ferry upgrade finalize
    ferry=$NEXT
    # The pretended next release has a new key. Only now may that be set, and do moves carry its new field.
    if [[ $NEXT == */ferry-next ]]; then
        ./ferry config | sed '/^rehearsal/d; /^\[limits\]$/a rehearsal = 1' > next.toml
        ./ferry config --set next.toml
        says "rehearsal = 1" ./ferry config
    fi
    says "The rotation is complete" ./ferry keys rotate
    ./ferry keys status
    ./ferry scale 4
}

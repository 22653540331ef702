# shellcheck shell=bash disable=SC2015,SC2034,SC2086,SC2154,SC2317
# Stock UDP programs that try again after an instance has died.

# Each of twelve tunnels carries pings again within 10 s of the failover.
case_tier_crash_wireguard() {
    up; n=12
    (umask 077; wg genkey > s.key)
    on internet wireguard-go -f wgs & until_true test -S /run/wireguard/wgs.sock
    on internet wg set wgs private-key s.key listen-port 51820
    ip -n internet address add 192.168.0.1/16 dev wgs; ip -n internet link set wgs mtu 1300 up
    for i in $(seq $n); do
        (umask 077; wg genkey > $i.key)
        on tenant wireguard-go -f wg$i & until_true test -S /run/wireguard/wg$i.sock
        on internet wg set wgs peer "$(wg pubkey < $i.key)" allowed-ips 192.168.$i.0/24
        ip -n internet address add 192.168.$i.1/32 dev wgs
        on tenant wg set wg$i private-key $i.key peer "$(wg pubkey < s.key)" allowed-ips 0.0.0.0/0 endpoint $far:51820
        ip -n tenant address add 192.168.$i.2/24 dev wg$i; ip -n tenant link set wg$i mtu 1300 up
    done
    local pings=()
    for i in $(seq $n); do on tenant ping -D -i 0.2 -w 32 192.168.$i.1 > ping$i & pings+=($!); done
    sleep 2
    # Half of the servers keep sending too.
    for i in $(seq 1 2 $n); do on internet ping -q -i 0.3 -w 28 -I 192.168.$i.1 192.168.$i.2 > /dev/null & done
    sleep 2; on internet wg show wgs endpoints > before
    kill -KILL "$(pid_of instance 0)"
    wait "${pings[@]}" || true; date +%s.%N > end; on internet wg show wgs endpoints > after
    say "ports changed: $(diff <(sort before) <(sort after) | grep -c '^>')"
    gaps=$(for i in $(seq $n); do { grep 'bytes from' ping$i | tr -d '[]'; cat end; } | awk '{ if (l && $1 - l > g) g = $1 - l; l = $1 } END { printf "%.1f\n", g }'; done | sort -n | xargs)
    say "gaps $gaps"; awk '{ exit $NF > 12.2 }' <<< "$gaps"
}

# New QUIC connections get through within 4 s, in the dead instance's slots too.
case_tier_crash_quic() {
    up; head -c 200k /dev/urandom > file; mkdir got
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key -out cert
    on internet gtlsserver -q -d . $far 443 key cert &
    on backend gtlsserver -q -d . 172.16.0.2 443 key cert &
    until_true listening internet 443; until_true listening backend 443
    kill -KILL "$(pid_of instance 0)"; sleep 5
    for way in "tenant $far" "internet $vip"; do
        times=
        for _ in {1..12}; do
            rm -f got/file; began=$(date +%s%N)
            on ${way% *} timeout 4 gtlsclient -q --exit-on-all-streams-close --download got ${way#* } 443 https://test/file || true
            cmp -s file got/file && times+=" $((($(date +%s%N) - began) / 1000000))" || times+=" X"
        done
        say "${way% *} ms:$times"; all+=$times
    done
    [[ $all != *X* ]]
}

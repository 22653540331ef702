# shellcheck shell=bash disable=SC2015,SC2034,SC2086,SC2094,SC2154,SC2317
# One tenant misbehaves, and its neighbour must lose no connection. Compare the p99 of the two boxes only on an idle machine.

# Runs a command on the tenant `twin`. Meanwhile the neighbour makes 50 requests a second on one connection, and opens as many new ones.
beside() {
    web internet
    { until_true test -e probing; on twin "$@" > load 2>&1 || true; touch finished; } &
    py <<'END'
import threading
delays, failures, threads = [], [], []
def ask(link):
    link.send(b"GET /who HTTP/1.1\r\nHost: test\r\n\r\n")
    assert link.recv(999).startswith(b"HTTP/1.1 200")
def connect(link):
    try:
        with link: link.connect((far, 80)); ask(link)
    except (OSError, AssertionError) as error: failures.append(error)
kept = sock("neighbour"); kept.connect((far, 80)); open("probing", "w")
while not os.path.exists("finished"):
    threads.append(threading.Thread(target=connect, args=[sock("neighbour")])); threads[-1].start()
    start = time.monotonic(); ask(kept); delays.append(time.monotonic() - start); time.sleep(0.02)
for thread in threads: thread.join()
p99 = sorted(delays)[len(delays) * 99 // 100] * 1000
verdict(not failures and len(threads) > 20, f"{len(failures)} of {len(threads)} new connections failed; p99 {p99:.1f} ms on the open one")
END
}

case_beside_scan() {
    pool=203.0.113.0; up; rescaling
    on internet nft 'table ip t { chain c { type filter hook input priority 0; ip daddr 198.18.0.3 drop; }; }'
    beside timeout 12 nmap -n -Pn -sS -p- --min-rate 10000 --max-rate 10000 --max-retries 0 198.18.0.3
}

case_beside_syn_flood() { up; beside timeout 8 hping3 -q -S -p 9 --flood 198.18.0.3; }

case_beside_udp_flood() { up; beside timeout 8 hping3 -q -2 -p 9 -d 1000 --flood 198.18.0.3; }

case_beside_downloads() {
    up
    on internet iperf3 -s & until_true listening internet 5201
    beside iperf3 -c $far -R -P 128 -t 8 -f m
    say "$(grep receiver load | tail -1 | awk '{ print "beside", $(NF - 2), "Mbit/s" }')"
}

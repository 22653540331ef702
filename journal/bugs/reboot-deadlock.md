+++
status = "mended"
mechanism = "The log and its witnesses"
+++
# reboot-deadlock: rebooting one host at a time can stop all traffic

## How it showed
An independent test at 2c715550 followed the runbook under systemd, on three hosts that each had a log member, a coordinator and a switch. It rebooted the next host once the last answered ssh, which was 5 s before that host's units started.
The tier deadlocked in two runs of two. In the one that was timed, nobody led for five minutes. systemd then killed the switch, and all traffic stopped for the 13 s that its host took to boot. No TCP connection broke.
Without those 5 s, twelve reboots lost nothing.

## Cause
The first host's member waits for the second's before it votes. That one has stopped, and returns only after its host's shutdown. The shutdown waits for the switch, which [stays for its vote](last-voters.md) until there is a leader.
The runbook says to reboot one host at a time, and not what to wait for.

## Fix
A member that has had SIGTERM stays while another does not vote, as a switch stays for its vote (`crates/node/src/log/member/leaving.rs`). The first host's member then catches up, the second's exits, and the log keeps its quorum throughout.
It stays only while a coordinator is writing to the log, and for 40 s at most. That is also enough for the switch beside it to resign, if the first host does not come back and the router's hold time is the default.
It asks the others at the addresses that the log lists. With its own list, which is old after `ferry log-move`, every documented restart waited for the whole time.

To order the units instead would [keep a member from starting](last-voters.md#review) while its host's switch is stopping.

## Cost
While one member is down and a coordinator leads, `systemctl stop` of a second takes 40 s. SIGINT ends it at once.

## Tests
- `a_member_stays_until_another_that_was_restarted_votes_again` in `crates/ferry/tests/log/leaving.rs`
- `all_leave_if_no_coordinator_uses_the_log` in `crates/ferry/tests/log/leaving.rs`
- The case `control-hosts:rebooted` in `tools/promises/cases/control_hosts.py`, which sends the signals that the units would

+++
status = "open"
severity = "medium"
breaks = ["D69"]
harm = "outage"
summary = "Rebooting a control host just before the last one's units are back leaves no leader for five minutes, and then stops all traffic for a boot."
when = "Hosts have both a log member and a switch. One is rebooted before the member and switch of the last have come back."
effect = "Nobody leads until systemd kills the switch, five minutes later. All traffic then stops until that host has booted."
remedy = "Before each reboot, wait until `/readyz` answers 200 on all three members and on the switches."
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

## A fix to try
Keep a host's member running until its switch has left. Failing that, give a command that says whether a host may be rebooted now, and put it in the runbook.

## Tests
- Expected to fail: the case `control-hosts:rebooted` in `tools/promises/cases/control_hosts.py`

The case sends the signals that the units would, and does not run systemd. A fix in the units must change it to match.

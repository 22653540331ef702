# SIGTERM, rolling, and restoring

**What a supervisor expects.** systemd and Kubernetes stop a process, start another, and perhaps wait until it is ready.
They never call our API. So after a drain somebody must fill the replacement, or a rolling restart ends with all flows on one
instance. The options were only reasoned about:

- *The instance calls the API.* Every instance would hold the operator's token, and two at once would replace each other's operation.
- *The replacement takes its predecessor's place, by id.* It fails when the replacement has another id or never comes, and leaves
  a spare idle meanwhile.
- *The log remembers the size.* The leader begins an operation, `keep N`, which fills a spare at once, or else the next that
  joins. This was built. Leaving is a state of the worker and not an operation, so any number can leave during any operation.

`ferry roll` keeps no state either. The idempotency keys of its operations carry the table's version when the roll began. They
also name the process that is being replaced, by a number that each draws as it starts. So `--resume` finds the roll in the log, and knows
that an instance has been replaced if the roll has drained it and it is another process now. At first we took a new incarnation as
proof of that, but a process that is fenced joins again under a new one, and so kept its old build.

**When may it exit?** The first rule was "when it has forwarded nothing for a second". An idle switch that is cut off from the
coordinators passes that test, and its next packet would go nowhere. But the worker asks every switch for a lease, so it knows which
live. A late switch is now passed over only if both the leader and the worker hear nothing from it.

**What the simulator found.** With SIGTERM among the things that its operator does, 1 of the first 4,000 seeds paused a packet for
68 ms with only the control plane at fault. A worker had been filled just after it joined, the leader had died before the switches
heard of it, and so nobody could renew its lease. Any scale could have met this; refilling at once makes it likely. Moves were
made to wait until a majority of switches knew the newcomer. We first waived that wait if the leader could not reach a majority,
which was a wrong guess: 3 of 8,000 seeds still failed, with the leader cut off from the switches. The wait went when switches
began to [renew a worker that they do not know yet](stranded-workers.md#a-worker-that-is-too-new-for-a-switch).

**Restoring** has since been [done another way](histories.md). A restored log used to hand out again the epochs and incarnations that followed the backup, and with them the
[keys](trust.md) that are derived from incarnations. Only the instruction to stop every node made that safe. Counting restores in
every message would be exact, but would change every format. Skipping ahead needs no new message: live nodes see a later table
with themselves fenced, and the rules for a dead owner do the rest. It assumes fewer than 2²⁴ changes since the backup, plus 32 a
second, and 32-bit epochs allow about 250 restores, or a backup of four years' age.

A later reading found two wrong assumptions in that. We counted a switch that the table does not list as having every fence, but it may have joined
the lost log and still be renewing leases, so a slot could have had two owners. It now does not count towards a restore's expiry. The price is that
heirs wait for enough real switches, and `ferry forget` cannot shorten that. And we took slots that a backup had not dealt out for unused, though the
lost log may have dealt them. They are now inherited like any others. A warning in the runbook was the other option for both. Each has a unit test,
and neither was run end to end.

**Runs.** `replace` (400,000 flows, 400,000 packets a second, six instances of two workers, one switch 200 ms late) passed on
seeds 1 to 3, with longest pauses of 23.2, 5.6 and 13.4 ms, in a debug profile on a busy machine. On seed 1 the roll took 3.9 s,
and SIGTERM alone 2.3 s.

## Trying the runbook

Its commands were first run on six network namespaces, with stand-ins for `ssh`, `scp` and `systemctl`. One failed: `ferry forget` came
too soon after the switch had stopped.

They were run again on six containers on one machine, each with systemd 252 as its first process and the units as they are
shipped. Only `ssh` and `scp` had stand-ins, and `make` and `sysctl` were left out. Every command worked. Then eight TCP streams
and a ping went through the NAT, from the kernel's VXLAN devices, during two scales, a roll, a `systemctl restart` of every
instance, coordinator and member of the log, and the shutdown of a serving instance's container. TCP sent nothing twice, and all
5,000 pings were answered. An earlier run, without the shutdown, had 4,812 answers to 4,813 pings. That ping was ended by a
deadline, so we take the last to have been on its way.

It showed three gaps. The runbook did not say that a restored tier refuses NAT connections, which lasted two minutes. Nothing told
an operator that a restarted member of the log was back, so its unit now serves `/readyz`. And systemd's SIGTERM made etcd print
stack traces, so only its supervisor gets that now. Nothing has run under Kubernetes.

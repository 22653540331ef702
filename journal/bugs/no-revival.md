+++
status = "open"
severity = "low"
breaks = ["D32", "D54"]
harm = "outage"
summary = "With no leader and one switch dead, a second switch's restart can stop all traffic until either is back."
when = "While no coordinator leads and one voter is dead, so many others restart that the leases lapse."
effect = "All traffic stops until a coordinator leads or that voter is back. Flows are kept."
remedy = "Start a coordinator, or the dead switch."
+++

# no-revival: with no leader and a dead switch, a restarted switch revives no lease

## How it showed
In an independent test no coordinator led and one switch of three was dead. A second was killed, and started 3 s later. All connections were still silent after 40 s.

## Why part of it is a limit
Take a second run. Switch 1 and all the workers are cut off together. The leader and switches 0 and 2 fence those workers, and give their slots to a new instance. Switch 0 is then put back to a copy from before that, and comes up on the other side of the cut.
Switches 0 and 1 and the old workers see just what they see in the first run. If they revived the leases, the slots would have two owners, since the leader renews the new instance. To [catch up with the workers](rewound-hosts.md) would not help: nobody in reach knows better.

An independent reading found that this holds only if a whole failover fits in the time for which the switch was away, which the workers can measure. With one or two serving instances, 3 s is enough.
`it_does_not_if_a_failover_has_happened_while_it_was_away` is that second run, for a tier like the marked race's. So to pass the marked race would give that one two owners.

With more instances, failover waits 30 s for an outage, which seemed to allow a revival after a shorter restart. But by reading, the leader does not wait for a worker whose place a new process asks for at another address,
and the old side cannot know that none has. So a failover fits in any absence of 2.2 s, and leases lapse only after one of about 1.5 s. To use that narrow gap was not tried.

## A second independent reading
It does not accept this as a limit. The argument holds only if the restarted switch has nothing but its disk, which may be an old copy.

- In the scene above only the process was killed. A switch could also keep its position in its host's memory, as in `/dev/shm`, where the NAT log has its spool. That is not put back with a disk, so a switch that finds it there knows that its file is current, and could vote as if it had never stopped.
- For a host that has rebooted, the failover in the second run need not be so quick. If the leader waited out an outage even for a worker whose place is asked for, a larger tier could revive its leases after any absence of under 30 s.

Neither was built. What is left then is a reboot that lasts for longer than a failover must wait, and for that the argument holds.

## Tests
- `it_does_not_if_a_failover_has_happened_while_it_was_away` in `crates/sim/tests/races/old_copies.rs`
- Expected to fail: `a_restarted_switch_revives_the_leases_though_another_is_dead` in `crates/sim/tests/races/old_copies.rs`

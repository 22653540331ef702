+++
status = "mended"
+++

# log-backoff: after a partition, the log stays down for as long again

## How it showed
In [an audit with long faults](../runs/audit-results.md#since-then), with seed 435957. One member of the log was cut off from everyone for 15.3 s. From 0.7 s into that, it and a second were cut off from the rest for 13.7 s, and both were frozen for 11 s of it.
The log gave no reply until 11.5 s after the last cut had healed. An instance that was killed meanwhile had its heirs after 7.2 s, and 18,911 packets got no answer when one was due.

## Cause
etcd's own connections between members wait out TCP's back-off. The record has only etcd's errors, so the faults were replayed on three members and three coordinators, with a packet filter on a bridge and etcd's full output.
In six runs of six the coordinators' last complaint came 27 s after the first cut, whichever member had led, and with or without the freeze. With cuts of 29 s it came after 55 s. One of the six was read closely:

- **Not the coordinators' connections.** Their pings had closed the old ones. Less than 4 s after the healing all nine were up, and none was in back-off.
- **Not the election.** Members asked for votes all along, and the requests did not arrive. Then they came all at once, with some from before the cut, and there was a leader within 0.6 s.
- **The members' streams.** At that same look, 4 s after the healing, all twelve were still those from before the cut. Each had unsent bytes, six retransmissions behind it, and 7 to 9 s to wait for the next. Waits that double from 0.2 s end 13 and 26 s after a cut.

etcd means to drop a stream that has been silent for 5 s, and to dial again. In 3.7.4 that never happens. `NewTimeoutTransport`, in its `client/pkg/transport`, puts the dialler that has the timeouts in `Dial`.
But `NewTransport` has already set `DialContext`, which Go prefers. So `--raft-read-timeout` does nothing for the member that reads. The member that writes notices nothing either, while its socket has room.

The tests' relays hid it: what they hold up in a cut arrives as soon as that heals.

## Fix
The build copies that module of etcd, and adds one line that clears `DialContext` where there are timeouts.
With it the test passed three times of three, in about 6 s a round. In six replays of six, the coordinators' last complaint came before the last cut healed.

## Cost
It makes Ferry's etcd differ from the pinned source, and a stream that is silent for 5 s is then dialled afresh, as after a freeze. A shorter cut still waits for the back-off, until at most those 5 s are over (reasoned). etcd takes no shorter timeout.

## Tests
`the_log_does_not_wait_for_connections_that_a_partition_left_silent` in `crates/ferry/tests/log/contract.rs`.
The relays silence every open connection for good, and let new ones through. So without the fix the log never comes back, however fast or slow the machine is. The test gives up after 30 s.

## Review
A second reader found no fault in the fix. The test passed once with it, and failed once without.

**The audit with seed 435957 [passed](../runs/audit-results.md#since-then), in its one run.** It drew the same cuts and freeze, and the coordinators' last complaint came 0.5 s before the last cut healed.

Only the streams and their probes get the timeouts, and an idle stream carries a heartbeat every 1.7 s. Snapshots go by another transport, which has none and is unchanged.
Three bare members with Ferry's timing were tried once in each case, with the fix and without. No case caused an election.

| case | with the fix | without |
| --- | --- | --- |
| idle for 40 s | no stream was dialled again | the same |
| a follower whose every sync takes 7 s, for 20 s | no stream was dialled again | the same |
| a follower frozen for 7 s, three times | 4 to 6 new streams each time, and it caught up in 0.1 s | no new streams, and as quick |
| all frozen for 7 s | 8 new streams, and a write took 10 ms | no new streams, and as quick |
| a snapshot of 15 MiB at 8 Mbit/s, to a member that had fallen behind | it caught up in 22 s | in 25 s |
| one entry of 15 MiB at 8 Mbit/s | it caught up in 17 s | in 17 s |

The last two rows used TLS, as Ferry always does, and the others did not. Without TLS that entry had not arrived after 60 s, with the fix or without: the sender's timeout then covers the whole entry, and not each record.
A copy to an empty disk does not use these streams (read, and not tried on a slow link).

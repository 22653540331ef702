+++
status = "mended"
+++

# leaderless-switch: a switch that restarts while there is no leader passes nothing

## How it showed

With the log or every coordinator down, a switch that starts again drops all that it is sent, as `not_joined`, until a leader is back.

## Cause

A switch keeps nothing on disk. It needs the log for its table, and for the number of its new life, by which workers tell its packets from the last life's.

## Fix

The switch [recovers from its disk](../decisions/switch-recovery.md). That entry says how each failure of the first attempt is avoided, and in which cases a switch still waits for a leader.

## The first attempt

One was tried in the simulator, and failed. It has not been shown that none is possible.

The switch was given its last table, as if from a disk. After half a second with no leader it began a life of its own on that, and went on asking to join. That life had no vote: it must not renew a worker whose fence
its last life had reported, and a table from a worker or an old disk may lack that. It took the number after its last life's, provided that this was no higher than its table's version, since the log's next is higher than that.
To keep the last life's number is no way out: that number chooses the seal's key, so nonces would be used twice, and workers would take its packets for ones that they had processed (reasoned).

That passed the test below, and the leader's return to a quiet switch. It failed four other races:

| race | what happened |
| --- | --- |
| The leader returns while the switch keeps packets for a worker that is cut off. | The logged life replaced the other, and accepted packets were lost. |
| The switch had been forgotten while it was down. | It took packets though the log no longer listed it, and accepted packets were lost. |
| The switch was the last node to join, as after an earlier restart. | There was no number to take, and it passed nothing. |
| It is one of two switches. | With no vote there was no majority, so nothing passed. |

The first two are worse than the bug: today such a switch is not ready and accepts nothing, so a router goes round it. So the attempt was not kept.

What a fix still needs, by reasoning: numbers for lives that the log has not given, which changes the seal, the bundles and the cursors, and so the formats of the wire and of the state; a way for the log to adopt such a life with its store;
and proof that the switch is still listed, which no worker's table gives, since it may be old. To vote, it would have to write each fence to a disk before it reported it, and know that the disk had not been put back.

A switch that is restarted with SIGTERM in an outage now stays while its vote is needed, [within limits](last-voters.md), so the other switches' traffic goes on.

## Tests

- `a_switch_that_restarts_while_there_is_no_leader_passes_packets` in `crates/sim/tests/races/switches.rs`
- All of `crates/sim/tests/races/recoveries.rs`

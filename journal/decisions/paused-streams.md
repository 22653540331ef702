# Guarding a dead owner's paused streams

**The problem.** An owner keeps a port from a UDP server for two timeouts after the flow's last packet. Its successor did so for one, and [streams reached other clients](../bugs/paused-stream.md).

**What is needed.** After one timeout the lost flow would have ended anyway, so its client is owed no error. Only the stream must be kept from others.

## The options

These were weighed by reading, and only the last was built.

| option | what it costs | verdict |
| --- | --- | --- |
| Double the quarantine | Every new UDP flow in the dead share is refused once for four minutes, and a stub resolver's lookup with it if the classes are not kept apart. | Simplest, but it refuses clients for no reason. |
| Keep each orphan's note for two timeouts | A stream that is never heard before it resumes has no note, so the slot needs a wait of its own as well. | Not enough. |
| A second digest for each orphan | Twice the memory that a forger can fill, and a build of format 9 would not read it. | No. |
| Keep to the first eighth for two timeouts, and hold down each orphan's port from its first packet | Refusals only where the slot has no safe port or backend. | Chosen. It needs no new field, since the deadline follows from the quarantine's. |

Lookups are most of a slot's new UDP, and an eighth carries [few of them](../bugs/few-lookups-after-failover.md). They keep their ports, and are protected by their identifiers instead.

## Wrong guesses

- That two timeouts from the death are enough. A packet in the quarantine would have renewed the flow, so a living owner would have guarded it for up to three.
- That every orphan's port could be noted in the quarantine. One forged host would then fill as many notes as the slot has ports. Each port had one flow, so only its first sender is noted, and a second prolongs the slot's wait.
- That the longer notes would disturb nothing else. A slot began to watch a forwarded port's senders only when no note outlasted a timeout, which now never happens beside a stream. The watch now lasts as long as the notes do.

## What was left at first

A forger, a lowered timeout, a restore and a loss each cut some guards to one timeout. [Those gaps](../bugs/short-guards.md) are closed.

# Who is fit to take flows

An operation used to ask one thing of an instance: does the leader hear it? So the autoscaler filled a spare that could not reach the next hop, or the
switches, and reported `complete`, while `ferry status` had been saying for ten seconds that the next hop did not answer it. A serving instance that the switches had lost
looked idle, so it was given more and a healthy one was emptied. The leader had both facts already.

Each figure is one run of the program that ships, on four cores of a busy machine.

| | before | 7d9e743 |
| --- | --- | --- |
| of 2,000 flows, how many pass once the autoscaler wants a spare that reaches no next hop | 1,001 | 2,000 |
| the same, with a spare that reaches no switch | 1,000 | 2,000 |
| one of three that serve is cut off from the switches for 17 s | five operations, of which one shrank the tier | one: it is replaced 1.8 s after the cut |

## What counts as cut off

The switches' word was easy, since fences already rest on it. Next hops are harder, because one may be dead, mute or a tenant's, or ration its answers.
These rules were only reasoned about, but for the last:

- **Any silent next hop.** One tenant could then put any instance out of service.
- **Every next hop silent, while one answers somebody.** That misses a host that has lost one side, which is as bad for half the packets.
- **Every next hop of one side silent for 2 s, while that side has answered half of the serving workers for 5 s.** The first wait is for a next hop that has just died,
  which workers notice up to a second apart. The second is for one that rations its answers, which leaves everybody silent in turn.

A side's only next hop can still keep an instance out of service by ignoring that one alone. Nothing can tell that from a broken path.
**It once did so by accident.** With a next hop that answered one echo a second, the one serving worker's probes took every answer, and `ferry scale 2`
was refused. With five a second it took 80 ms. Probing at irregular times would share the answers out only by chance, and was not built. Instead a worker now shows that there are
answers to spare, by sending two markers at once. Making every probe a pair only moved the trouble to a next hop that answers two a second. So one probe in four is a pair:
a next hop that answers both then has an answer left over in the other three seconds.

## Wrong guesses

- **Acting on the switches' first word.** An instance that had been cut off for 0.8 s, and was back, was emptied by the next drain of another. An existing race showed it.
  Moves to it stop at once, but it is emptied only after the wait that a fence has too.
- **Waiting for bad news.** The likeliest case is a new machine with a wrong firewall, and an autoscaler that fills it within 25 ms. So a new worker starts as unanswered.
  At first it named the next hops that had yet to answer as silent. Now it holds back its first report instead, which keeps false lines out of the status.

Where no next hop answers echoes, a new instance that reaches no switch can still be filled in its first second. The autoscaler then empties it again.

## Two hosts that are far apart

Across 36 machines, two hosts were a whole `hold_deadline` apart, there and back. The leader tried that pair for 30 s and gave up, though 14 other hosts were near to both.

- **Teach the planner forbidden pairs.** It would not be enough: in a growth by one, every slot has the same destination, so somebody else must give more and be paid back.
  That is a second plan, and both of the planner's passes would have to know of it. This was not built.
- **Send the same slots by way of a third worker** (d4c779e). The plan's result stays as it was, hot slots and all. The price is a second pause for those flows.

The danger is a destination that nobody reaches: slots would pile up on a relay, or go round for ever. So a relay holds one move's worth, and slots are passed on three times at most.
In `far-pair` the scale used to be unfinished after 6 s and 14 aborts. With a relay it settled in 1.6 s after 3, and so did the drain.
With the deadline at 30 ms, five fresh seeds on four cores all passed, and settled in 1.2 to 1.3 s. The longest pauses, 30 to 32 ms, are about the deadline at which those tries abort.
A tier that grows from one worker to two has no relay, and does not turn to another spare.

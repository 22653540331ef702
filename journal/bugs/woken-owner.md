+++
status = "limit"
harm = "wrong answer"
summary = "A paused machine that wakes after its failover can send what it had in hand, under its old mappings."
severity = "medium"
breaks = ["B4", "B7", "N1"]
when = "A machine is paused, and resumed after its slots have failed over."
effect = "It can send what it had in hand, under its old mappings. If its clock stood still, that includes what came in the first 60 ms of the pause. Until it is known to have stopped, new UDP in its former slots has an eighth of the ports, and none after four such failures of one slot."
remedy = "Kill a paused machine instead of resuming it. Start a failed instance again at its address, or run `ferry forget --instance`."
+++

# woken-owner: a fenced instance that wakes sends under its old mappings, beside its heir

## How it showed
A busy instance was frozen for 4 s. When it woke it sent 29 to 112 packets, 1.8 s after its heir had begun, in 10 tries of 12. No harm to a client was seen.

## Cause
The lease was checked once a turn, before a batch that took many system calls to send. What waited for a full link was sent with no check at all.

## Fix
The worker tells its driver when its lease ends, and the driver reads the clock just before each `sendmmsg`. What may not go stays in its path's queue, whose clock stands
still meanwhile. It leaves if the lease returns, and is dropped when the life ends.

A thread can stop after that reading. But the kernel reads each message of a call only as it comes to it, so at the lease's end the call is spoilt by a write to its headers (`sys/alarm.rs`).
A timer's signal has the thread do that itself before it runs another instruction, which covers a process that is stopped or frozen. A watchdog thread, free to run on another core, does it for a worker that is held up inside the call.

The audit now excuses one call for each waking: 256 datagrams, from one source port. The runner excuses one path. It cannot count datagrams, since its next hops take bundles.
The simulator runs no driver, and still sends a frozen node's whole turn.

**The rest cannot be closed in the sender.** Some instruction decides last, in Ferry or in the kernel, and the machine can stop between that one and the one that gives the datagram to the card.
Nothing runs on a paused machine, and when it resumes, the next instruction sends. To the receiver that is a packet which the network has delayed. Only a next hop that knew of fences could refuse it, and next hops are stock hosts.
`SO_TXTIME` only moves the last decision into the `etf` queueing discipline, which root must set up on each device, and which holds each datagram *until* its time. It was not run: the kernel at hand has no `etf`.
A filter in BPF or nftables needs root too, and has the same gap behind it. `io_uring` tries a send before it looks at a linked timeout.

## A clock that stands still
A hypervisor may stop the guest's clocks with the guest. Then the lease seems to hold on waking, and neither the signal nor the watchdog fires. With 1,000 SYNs a second and a pause of 6 s, a fenced instance sent about 260 packets.

No local clock can show that pause, but the switches' can. Each bundle and probe says when it was sent. If that is later than the worker's own clock allows, with a tenth for drift, the worker gives up its lease at once, and what it has processed in that turn stays unsent.
The doubt is a tenth of the time since that switch's last reading, a round trip, and 10 ms: about 60 ms at most. After a short pause the worker has a new lease one round trip later.
In the same trial, with a preloaded library hiding the pause from all three monotonic clocks, the fenced instance now sent nothing, in two runs of two. No real hypervisor was used.

## Why no system could do better
Take two runs. In one, the worker sends a packet under its lease, and the network delays it until after the failover. In the other, the machine is paused just before it sends, and resumed after the failover, with its clock where it was.
The worker executes the same instructions on the same inputs in both, so it sends in both, and the next hop sees the same bytes at the same time. Only a round trip for each packet would give it a newer input, and the machine can be paused after that too.
What is left of the 60 ms is the same argument with a clock that is a tenth slow in the first run.

So stale packets cannot be prevented. What can be is that they, or their answers, pass for another flow's. A reply passes only from its flow's own server, and a TCP segment only within its connection's windows. That leaves UDP and echoes from one port to one server.
No owner gives those [the first eighth of another order](../../docs/design/failover.md#which-ports-a-successor-hands-out), and a successor keeps to its own first eighth until a hold-down after the fenced owner is known to have stopped.

No fixed wait would do. A dead machine and a paused one are equally silent, and the successor does not know which ports it had. Whenever the successor takes one of them in the first case, the machine can wake just afterwards in the second.
So it takes the machine's return, another process at its address, or an operator's word.

The proof covers only the stale packets themselves. Where their answers can still pass for another flow's, that is [a bug](woken-answer.md).

## Cost
Two readings of the clock a turn, and one reading and two uncontended locks for each call. A thread and a timer for each worker, which each renewal of the lease sets again. `SIGRTMIN` is taken. Not measured.

## Tests
- `no_port_is_given_twice_however_many_owners_are_paused_and_however_full_their_slots_are` in `crates/flows/tests/slot/woken_owners.rs`, and the rest of that file.
- `successors_keep_to_an_eighth_of_the_ports_until_the_failed_instance_is_back_or_forgotten` in `crates/sim/tests/races/paused.rs`.
- `a_thread_that_wakes_with_no_lease_finishes_one_call_and_keeps_the_rest` in `crates/node/src/sys/udp.rs`.
- `a_worker_that_wakes_with_no_lease_sends_nothing_more_of_that_life` and `a_lease_that_lapses_and_returns_loses_no_packet` in `crates/node/src/driver/egress/tests.rs`.
- `a_worker_tells_its_driver_when_its_lease_ends` in `crates/protocol/tests/rules/next_hops.rs`.
- `a_thread_that_wakes_with_no_lease_sends_nothing` in `crates/node/src/sys/udp.rs`.
- `a_process_that_wakes_with_no_lease_sends_nothing` and `nor_does_a_thread_that_is_held_up_as_it_enters_the_kernel` in `crates/node/src/sys/alarm.rs`.
- `an_instance_that_wakes_after_its_failover_sends_only_what_came_as_it_stopped_and_gives_no_port_twice` in `crates/sim/tests/races/paused.rs`, and the rest of that file.
- Expected to fail: `nor_does_one_that_is_held_up_there_with_its_watchdog` in `crates/node/src/sys/alarm.rs`.

The first reproduction, run again on the shipped program: no packet in 12 tries of 12. The case `woken-owner:in-a-call`, in which strace holds the thread as it enters the call, now holds too, on a debug build.

## Known issue
If a whole machine is paused while a worker is inside a call that sends, that call goes on when it resumes, even if the worker has been fenced: up to 256 datagrams to one next hop. So does the one message that the kernel has begun on, if the worker is held up just then.
They were translated under its lease, and look like packets that the network has delayed. Kill a machine that was paused, rather than resume it, to rule this out.

## Review
An independent review only read the code, and found no other way to send without a lease, nor for a queue to outlive its life. The audit's and the runner's excuses are both narrower than they were.
A second review read the signal and the watchdog, and found no way to lose a packet by them. A spoilt call counts as a full socket, and the kernel reports a spoilt message only if it is the first, so what did not go stays in its queue, also if the lease is renewed a moment later.
They also spoil a call to a switch that is under way just then. That is tried once more, and is at worst a datagram lost on the fabric, which the protocol allows for.

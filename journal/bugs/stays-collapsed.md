+++
status = "open"
severity = "medium"
breaks = ["D41"]
harm = "lost packets"
summary = "While a host whose switches share cores with its workers is steeply overloaded, it carries less than it could, and late."
when = "Dozens of switches share cores with the workers, and the host is offered about twice what it carries, or more."
effect = "A fraction of the host's capacity comes out, up to seconds late. It is back to normal about a second after the excess has gone."
remedy = "Give the switches and the instances separate cores."
+++

# stays-collapsed: a short overload left a shared host at a fraction of its rate

## How it showed
An independent test ran 25 switches and 5 instances on 4 cores, with the scheduler. The tier carried 12 Mpps. After two seconds at 24 it delivered under 2 of 9 Mpps for as long as the test lasted, up to 4.8 s late, by rings and by UDP.

## Cause
A packet that waits costs its switch several times as much as one that passes, so switches with queues never sleep. They far outnumber the workers and have the same priority, so they take nine tenths of the cores. The starved workers then keep the queues long.

## Fix
A switch that is short of time [sheds early](../decisions/early-shedding.md), and so keeps no queue. The collapse no longer outlasts its cause.

**What is left** is the time during a steep overload. A switch must read, check and hash a packet in order to shed it by its sender and its worker, which costs about two thirds of what it costs to pass it.
The switches still get whatever share of the cores they ask for, so the workers get what those leave. The burst that the workers had accepted as the overload began then takes them seconds.

## Cost
Such a switch sheds packets that have not waited 50 ms, which is an exception to D39. [The decision](../decisions/early-shedding.md#what-it-costs) has the rest.

## Tests
- `it_sheds_a_queue_that_keeps_growing_whatever_the_worker_says_and_stops_with_the_excess` in `crates/protocol/tests/backlog.rs`
- `a_worker_that_was_behind_is_not_taken_for_stalled_by_the_switches_that_starve_it` in `crates/protocol/tests/backlog.rs`

What is left has no test, since the simulator charges a switch nothing for its work.

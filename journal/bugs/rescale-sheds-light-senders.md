+++
status = "open"
severity = "low"
breaks = ["D39"]
harm = "lost packets"
summary = "Light senders lose a burst of packets as an overloaded worker begins to hand over."
when = "A few heavy senders overload a worker, and its slots begin to move."
effect = "Light senders lose about 20 ms of their packets."
remedy = "Grow the tier before it is overloaded."
+++

# rescale-sheds-light-senders: light senders lose a burst of packets as an overloaded worker begins to hand over

## How it showed
An independent test offered a worker three times its capacity from four hosts, and then scaled out. As the moves began, other hosts lost up to 24 packets in a row. With no operation they lost next to none.

## Cause
An overloaded source shortens its deadlines. Those of light senders fall from 120 to 76 ms in one step, which cuts off the front of the queue, whoever has sent it. [half-full-first-cut](half-full-first-cut.md) was the same mistake.

## Fix
One was built, and left out. It shortened the heaviest senders' deadlines at once, and the others over 200 ms. The test below passed with it, and so did 2,000 overloaded seeds.
But `a_router_that_answers_100_pings_a_second_adds_no_wait_when_an_overloaded_tier_grows` then failed on rings, because a rebalance followed its scale and was still running. That was not traced.

A second was left out too: a packet kept its deadline if half of its queue should be shed before it. The test below passed, but in `switches_that_keep_stalling_do_not_put_off_an_overloaded_workers_final_copies`
moving slots then lost 14 packets more than their share, most likely because their packets were older when they moved.

## Tests
- Expected to fail: `a_source_that_begins_to_drain_shortens_light_senders_deadlines_gradually` in `crates/protocol/src/overload/admission.rs`

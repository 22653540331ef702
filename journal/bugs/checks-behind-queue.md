+++
status = "mended"
+++

# checks-behind-queue: healthy backends were listed as down while their checks waited for a full link

It was the wrong answer in [slow-to-drop](slow-to-drop.md), whose delay is still open.

## How it showed
In an independent test, the link to four healthy backends was offered twice its rate. One was listed as down in 2 of 120 looks, and 17 of 100 clients lost their affinity.

That case held when it was run again, so the cause was sought with traffic that pauses. With the same excess in bursts of half a second, all five backends were down for 6 to 8 s, and the worker had dropped nothing yet.

## Cause
A queue that shrinks in each pause is not taken for full until a packet has waited for 5 s. A check's packets wait in that queue, and nothing told the worker so. It put the timeouts down to the backends.

## Fix
The driver tells the worker how long datagrams wait for each next hop's link, in its own queue or in the kernel's. A check that times out after a wait of over a quarter of `timing.health_interval` on its own link is made again, like [one whose answer may have been shed](shed-checks.md).

To doubt every check while any link drops packets would have been simpler. But it misses the time before the first drop, and one full link would keep the dead backends behind all others in service.

## Cost
While its link keeps packets waiting for so long, a silent backend is taken out after about 33 intervals, and not 3. A packet that does not wait costs nothing more.

## Tests
- `nor_while_it_may_be_waiting_for_the_link_to_its_own_next_hop` in `crates/protocol/tests/rules/health.rs`
- `the_worker_is_told_how_long_packets_wait_for_a_link_in_its_own_queue_or_the_kernels` in `crates/node/src/driver/egress/tests.rs`
- The case `health:full-link` in `tools/promises/cases/health_checks.py`, which failed in two runs of three without the fix, and held in three with it

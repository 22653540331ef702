+++
status = "mended"
+++

# unstored-fence: a fence that the witnesses cannot store resets connections once their disks are mended

## How it showed
An independent test made two of three state directories read-only, and cut an instance off for 3.5 s. It served again for 20 s. When the disks were mended its connections were reset. Meanwhile the leader changed about 40 times.

## Cause
The leader asked whether the witnesses were heard, and not whether they could write. Each leader was then blamed for the fence that did not arrive.

## Fix
Each witness writes its position again once a second, and reports a write that has taken half a second. The leader fences no owner unless most witnesses are heard and can write, and the status names those that cannot.
No leader gives way for their sake. A disk that fails in the last 2 s before the fence is a case of [final-fence](final-fence.md).

At first a witness reported that only while it missed some worker. An independent test then showed the bug again, with one failing witness that still heard the instance.

To have the leader order that write before each fence would leave less time. It would also add a sync and a round of messages to every suspicion.

## Cost
One sync a second on each of at most seven switches. While most of their disks take over half a second for each, a failover waits for a moment at which they are idle.

## Tests
- `a_worker_keeps_its_flows_while_most_witnesses_cannot_write` in `crates/sim/tests/races/outages.rs`
- `a_witness_that_cannot_write_counts_as_such_though_it_still_hears_the_worker` in `crates/sim/tests/races/outages.rs`

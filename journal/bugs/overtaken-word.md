+++
status = "mended"
+++

# overtaken-word: a switch shed on an acknowledgement that later ones had overtaken

## How it showed
In [overloaded seed](overload-by-chance.md) 1960000351 at 0c27ffd5, where the network kept half of all datagrams back for up to 148 ms. A packet was shed after 71 ms, for a worker that had not been overloaded in that time.

## Cause
A link took the load and the window from any acknowledgement that [had news of a packet](late-word.md). One that the network has kept back still has such news. So among fresh ones that said `Light` came old ones that said `Overloaded`, and each of those shed the front of the queue.

## Fix
A link keeps the highest mark that an acknowledgement has named, and takes no load or window from one that names a lower mark. The packets that it acknowledges still count.

The first try compared with the highest mark that is known to have arrived. But a link that empties takes all its marks for arrived, so it ignored the very acknowledgement that had emptied it. `new_acks_that_come_as_seldom_as_those_copies_do_shed` caught that.

## Tests
`an_ack_that_a_later_one_has_overtaken_sheds_nothing` in `crates/protocol/tests/backlog.rs`. The seed is in `failed-seeds.txt`.

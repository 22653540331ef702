+++
status = "mended"
+++

# half-full-store: light senders were shed with heavy ones while a store was about half full

## How it showed
In fresh seeds of the simulator. In 1941000654 at 7c1b21b0, light senders lost 95 packets too many.

## Cause
A link whose store is over half full has shorter deadlines. Those shed enough to bring it under half, the deadlines rose again, and so on. Each fall cut off the front of the queue, whoever had sent it.

## Fix
The deadlines stay short until the queue has emptied.

## Cost
Such a link keeps a shorter queue for the rest of its overload. The first fall still costs light senders about 20 ms of their packets.

What remains is open as [half-full-first-cut](half-full-first-cut.md).

## Tests
`light_senders_are_spared_though_the_store_is_about_half_full` in `crates/sim/tests/races/overload/fairness.rs`. They lost up to 10% in its one second, and now lose 2.5% at most.

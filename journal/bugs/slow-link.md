+++
status = "mended"
+++

# slow-link: a full link from a switch to one instance delays the switch's packets for all the others

Mended in `crates/node/src/driver/fabric.rs`. Once the shared socket drains at under half of a gigabit a second, each destination gets a socket and a queue of its own, until none has been short of room for a second. A socket for each destination at all times would have cost a system call for each in every turn.

## How it showed
Once, on real processes: with a full link to one instance, the other instance's packets were up to 62 ms late. [Plain VXLAN](../decisions/plain-vxlan.md) had admitted the cause.

## Cause
A switch sends to every worker from one socket, and sleeps while that has over 128 KiB in its device's queue (`sys/send_queue.rs`). The kernel does not say whose those bytes are.
A worker does the same with its acknowledgements and forwards. Rings do not use that queue.

## Fix
At first none was tried. The sleep is needed: without it the device's queue overflowed in silence. A socket for each worker would tell the links apart, as a worker's socket for each next hop does, and would cost a descriptor and a system call each.

## Cost
None.

## Tests
 `a_slow_link_holds_up_no_datagram_for_another` in `crates/node/tests/driver/datagrams.rs`. It drives the socket alone, over a shaped link, with no switch's window to limit what is queued. The first case was not run again.

+++
status = "open"
severity = "low"
breaks = ["D38"]
harm = "outage"
summary = "A small store that is full of short packets takes over twice its limit in memory."
when = "`limits.switch_store_total` is far below its default, and the store fills with nearly empty packets."
effect = "With a limit of 64 MiB a switch grew by about 150 MiB. A cap on its memory of twice the limit would end it."
remedy = "Allow a switch three times `limits.switch_store_total`."
+++

# store-memory: a small store takes more than twice its limit

## How it showed
An independent test filled a store of 64 MiB with empty datagrams while eight instances stood still. The switch grew from 21 MiB to 165 and 177. The default of 1 GiB held.

## Cause
A waiting packet is charged 16 bytes beside its own. It takes 35, or 67 just after its queue's index has doubled. Rings are not charged at all.

## Fix
A queue's index now grows by a quarter and does not double, so a waiting packet takes at most 43 bytes beside its own. That keeps a queue within twice what it is charged.
Rings are still not charged, and take up to 4 MiB for each worker of the host. In the same case the switch then grew from 33 MiB to 117 with its store full, and to 178 as the instances woke, so the entry stays open.

## Tests
`a_queue_of_short_packets_takes_no_more_than_twice_what_it_is_charged` in `crates/protocol/src/overload/queue.rs` passes. The whole has no quick test.

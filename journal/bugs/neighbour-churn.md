+++
status = "open"
severity = "medium"
breaks = ["D36", "D39"]
harm = "lost packets"
summary = "On a busy link, rapid changes to unrelated neighbour entries make an instance drop most of its packets."
when = "An instance's link has a standing queue, and its host's neighbour table changes about 100 times a second."
effect = "Packets wait for up to 5 s, and most are dropped as `full_link_drops`."
remedy = "Keep bulk senders off the instance's link, or stop what changes the neighbour table."
+++

# neighbour-churn: unrelated neighbour entries starve every path

## How it showed
In an independent test a bulk sender shared an instance's 40 Mbit/s link, with about 20 ms of queue. An unrelated neighbour entry was added and deleted about 100 times a second. In two runs 41,439 of 55,224 and 50,197 of 56,649 packets were dropped. None was at 50 a second, or with no standing queue. It is new since 1f2b04bf, and came with b46a6d08.

## Cause
Any notice from the kernel sets every socket to `Unknown`, also one that is `Tried`. A socket must drain twice to reach `Known`, so notices that come sooner hold it at one datagram for each drain.

## Fix
None was tried. A path could heed only notices about its own next hop or gateway.

## Cost
Not known.

## Tests
- `notices_about_other_neighbours_do_not_starve_a_path_on_a_shared_link` in `crates/node/src/driver/egress/tests.rs`

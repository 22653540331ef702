+++
status = "open"
severity = "low"
breaks = ["D23"]
harm = "security"
summary = "A forger can aim the tier's \"fragmentation needed\" errors at a third party, with no limit on the rate."
when = "Packets with a forged source come for a VIP, forbid fragments, and are larger than the backend's route carries."
effect = "Each draws an ICMP error to that source."
remedy = "Filter forged sources at the outside router."
mechanism = "Next hops"
+++
# too-big-unlimited: errors about packets that are too big have no limit on their rate

## How it showed
In an independent test at 2c715550, 4,000 packets of 1,500 bytes for a VIP drew 4,000 errors in 0.4 s, in three runs of three. At a closed port they drew about 250. The errors are smaller than the packets.

## Cause
`Egress::fit_and_send` in `crates/protocol/src/next_hop/egress.rs` takes no token from the limit on replies.

## A fix to try
Limit these errors towards the outside, for each client's network, so that a forger cannot keep other clients from finding their MTU.

## Tests
- Expected to fail: the case `too-big:rate` in `tools/promises/cases/too_big.py`

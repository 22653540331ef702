+++
status = "open"
severity = "medium"
breaks = ["D36"]
harm = "lost packets"
summary = "When ARP for a next hop fails, at least one packet on each path is lost uncounted."
when = "A next hop answers no ARP request for more than 3 s."
effect = "One packet on each path to it is lost, and no counter shows it. In one untraced run, nothing came out for 10 s."
remedy = "Give the next hops permanent neighbour entries."
+++

# arp-probe-lost: the packet that tries an unresolved next hop is lost if ARP fails

## How it showed
An independent test left ARP unanswered for 3.5 s. The first 4 packets, one for each path, were lost, and no counter rose. None was lost at 1.6 s. 1f2b04bf has this bug too, and lost 317; b46a6d08 mended most of it.

## Cause
A real packet is what makes the kernel resolve the next hop. The kernel discards it when it gives up, and the sender takes that for a departure.

## Fix
None was tried. A datagram that may be lost could try the next hop in its place.

## Cost
Not known.

## Tests
None in this tree. cce0c3bf has one that is marked as expected to fail, none_is_lost_when_the_kernel_gives_up_on_the_link_address.

**In a full run it failed in another way: no packet came out for 10 s.** That is not traced. It may be a fault of the test's set-up, or the waiting packets may all have been lost or stuck after ARP returned.
The test was taken out for that reason, and nothing was mended. Trace that run, and put it back.

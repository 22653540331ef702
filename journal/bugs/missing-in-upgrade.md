+++
status = "open"
severity = "medium"
breaks = ["D104"]
harm = "lost packets"
summary = "One upgrade of six, with the NAT log on, lost or refused 5% of new flows' packets."
when = "A tier with the NAT log is upgraded from format 8, while flows open and slots move. It has been seen once, on a crowded machine."
effect = "1,773 of 36,846 packets of new flows did not come out."
remedy = "None is known. Give the NAT log a disk of its own."
+++

# missing-in-upgrade: one upgrade with the NAT log on missed 1,773 packets

## How it showed
`tools/promises/run nat-log:upgrade`, from ad4df48b, failed its first run and held in the next five. Compilers were sharing the disk and the cores.

## Cause
Not known. The number fits a stall of the disk of one second, in which new flows are rightly refused. But that run recorded neither refusals nor the syncs' times. The case now records both.

## Fix
None yet.

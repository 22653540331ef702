+++
status = "open"
severity = "low"
breaks = ["B14"]
harm = "lost packets"
summary = "On crowded cores, small tiers have shed packets, delayed one by 868 ms, and once had no instance ready to take flows. None of it is traced."
when = "A small tier shares its cores with other work, or the hypervisor takes much of their time."
effect = "Packets can be late or be shed, and a first scale can be refused."
remedy = "Give the tier cores of its own."
mechanism = "Overload and floods"
+++

# untraced-under-crowding: failures on a crowded machine that nobody has traced

## How it showed
- `rescue-small` [passed 9 runs of 11](../decisions/lines-in-flight.md) where 2421a3bb passed 3 of 3, and in one a packet took 868 ms.
- A variant of `autoscaler` [shed packets in three runs of four](shrink-meets-death.md), where the build before it shed in none of four.
- An independent check of [bulk-change](bulk-change.md) was once told that "there is no instance to take the flows", and so proved nothing. It held when it was run again.
- The test that fuzzes the API failed once, in a network namespace with only a loopback device. It has not failed in `make test`.

## Cause
Not known. Crowding is the guess for the first three, and a regression is not ruled out.

## Tests
None, since none of them has been repeated on quiet cores.

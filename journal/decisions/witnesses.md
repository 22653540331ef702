# Keeping the log's position on a few switches' disks

## The problem
A log whose three disks were put back to an old copy could give a slot two owners ([rewound-log](../bugs/rewound-log.md)). Five rounds of rules narrowed that, by what nodes remembered and passed on to each other,
and four races still failed. That entry's own argument shows why: only a memory that is not put back with the log can tell such a run from a sound one.

## The options
| option | for | against |
| --- | --- | --- |
| A check when the log starts cold | No new disk. | A small model found two owners after a lost grant, after late messages of the old leader, and after a memory snapshot, where no start is seen. |
| Three or five separate witness processes | Simple. | A new role to deploy. |
| Every voter stores every step | One quorum for everything. | With 200 switches, each batch of moves is 200 syncs and 400 messages, on the disk that the log uses when all share a machine (reasoned, not built). |
| Every voter, but only once for each operation | Nothing on a move's path. | A new leader could not trust its slot map, and would have to hear every worker before a failover. That is the old passing-on of evidence again (reasoned). |
| **Up to seven of the voters** | Seven syncs at any size, and no new record: the set follows from the voters, and changes with them. | A failover needs four of those seven. |

## What keeps it off a move's path
The plan is stored, and not the grant. A log that has the plan asks the parties how the move ended, whatever else it has lost. The plan is logged before the pre-copy, so its sync runs beside the copy and the grant's commit.
To hold back the pre-copy instead would have added a sync to every move.

Flips are stored too, though a lost flip could be found again. Otherwise two nodes could have different tables of one version, and everything that compares versions would need to allow for that.

So the evidence that nodes used to pass on is gone: the landmarks of workers, the disputes between rosters, and a restarted switch's guesses about successors.
One thing had to be added. A pre-copy begins before its plan is stored, so a rewound log can give its epoch to another move, and a grant now names its move by a digest.

## What failed, and wrong guesses
- **A fresh round for every renewal of a lapsed lease** got a worker fenced whose leader was 0.9 s away: the extra round trip made each renewal too late. A request that the leader's own last renewal still covers needs no round, since no leader names a successor before that has run out.
- **One witness from each run of ids, at varying offsets,** put four of seven in one rack for 5 racks of 6 with ids dealt in turn. A step that shares no factor with the number of switches cannot do so. Of all tiers of 3 to 20 equal racks of 1 to 40,
  numbered either way, a rack has a majority only in 3 racks of 8, 14, 18 or 26.
- **A proposed set of which nobody could be reached** used to be harmless, and now stopped everything, since the record that would displace it could not be stored either (seeds 2000000378 and 2000000460). Such a set is no longer proposed.
- **A spare's lapsed lease** was renewed without asking, as it has no slots. A rewound log can take an old owner for a spare, so it now waits like any other.
- A new switch joins 3 ms later, since it is first given a position. In the simulator that put a new tier's first deal off by 145 ms, because a worker reported how many switches had answered it only when a set of voters said how many made a majority. It now reports at each power of two.

## The cost
With half of the witnesses dead, no slot moves, no node joins and nobody inherits until they are back or forgotten. A tier of two switches therefore needs an operator when one dies.
In return a restarted switch votes at once, where it used to wait 2.2 s.

## Races that passed by chance
The new messages shift the simulator's one stream of random numbers, and that showed how many races depend on it. Twenty assumed which of two slots a scale would move. With twelve other seeds, and without this change,
one race about a small store failed five times, one about a move under overload once, and one that is expected to fail passed three times.

## Review
A review found six faults, and mended the first five.

- **The fixed step between witnesses held only for equal racks with no id missing.** With 31 switches dealt to five racks in turn, all seven were in one rack, and its loss stopped every failover. Of all tiers of 8 to 256 switches,
  whole or short of one, a rack had a majority in 1,015 of 11,718 layouts with 5 to 20 racks, and in 348 of 1,494 with 3 or 4. Each witness is now chosen from its seventh of the ids, to share few remainders with the others.
  That leaves none with 4 to 20 racks, and 7 of 747 with three.
- **A proposed set could have most of its witnesses out of reach,** since to remove one switch changes them all. Nothing could then be stored. Such witnesses are now left out of the proposal.
- **A move's destination was asked before its source's fence was stored,** and threw its copy away. A log that lost the fence then flipped the slot on the source's word. Nobody served it, and the operation was `complete`.
- **A full disk kept every fence from counting,** since the table is written to a new file. The switch now erases the old one instead.
- **The leader went on waiting for the witnesses of a set that had expired** (seed 1000500000000023). It renewed its list at each step of the chain, and an expiry is no step.
- [replaced-recovery](../bugs/replaced-recovery.md) is open.

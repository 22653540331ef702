# Why a restored tier waits for its operator

## The problem

A backup may give a range to a customer who has since left. The restore [merged](restore-comparison.md) the backup with a survivor's table, by a table of ten cases in about 900 lines.
Some twenty bugs were mended in that merging, and [another](../bugs/restore-drops-range.md) was found after them. It also could not close [restored-range](../bugs/restored-range.md) or
[forgotten-backend](../bugs/forgotten-backend.md), because with no survivor there is nothing to merge.

## Options

Only the last was built. The others were weighed by reasoning.

| option | why not |
| --- | --- |
| Mend the merging again | The two open bugs stay, and the result is a configuration that nobody wrote. |
| The newest surviving configuration always wins | The two open bugs stay. A survivor may be stale, or be of a history that was restored by mistake. |
| Ask only if no node has survived | The one survivor may have been cut off before the change that matters. |
| **Always ask, show the differences, and take one configuration whole** | It costs one more command in each restore. |

## What follows from it

- **Old nodes keep their flows until the confirmation.** The first idea was to store the survivor's configuration in the log, so that its node could be told to give up at once. That would have stopped all
  traffic for as long as the operator thinks, and doubled the snapshot. Now the node is the copy, and a new leader asks it again.
- **A later survivor asks again.** If a different configuration turns up between the confirmation and the dealing of the slots, the tier waits once more. That happens after a power cut, if the operator
  confirms before the switches have started. After the dealing, the differences are only listed.
- **The other configuration counts as removed by an ordinary change.** The leader applies that change to its copy of the survivor's table, and takes over the former routes, VIPs and ports that result.
  So the restore has no rules of its own about who held what.
- **A restored tier has format 9, whatever its backup had.** A coordinator of format 8 knows no confirmation, and would deal out the slots if it came to lead. The cost is that old nodes must be upgraded before they can join.
  No connection outlives a restore anyway, and the old build can still restore the same backup.
- **A migrated log needs no confirmation.** It has lost nothing.

## What it costs

A restore no longer ends by itself, so a script needs `ferry confirm`. An operator who takes the backup's configuration unread gets all of it, where the merging would have withheld what a survivor knew to have changed hands.

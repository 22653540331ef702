+++
status = "open"
severity = "low"
breaks = ["D42"]
harm = "lost packets"
summary = "A scale out of an overload can shed a few thousand packets just after the workers have been relieved."
when = "The tier grows while it sheds."
effect = "About 4,700 more packets are shed within 20 ms."
remedy = "Grow the tier before it is overloaded."
mechanism = "Overload and floods"
+++

# shed-after-relief: packets are shed just after a scale has relieved the workers

## How it showed
In an independent test at 2c715550, a scale out of an overload shed about 4,700 packets within 20 ms, just after the workers had been relieved. That was so in two runs of two, by rings and by UDP.
Another test did not see it in three scales of the plain program, nor in three runs of `rescue-small`.

`rescue-small` has since shed packets with no overloaded worker, in a development build on four cores of a busy machine. That was in one run of three at 89977c71, and in five of eight with later fixes. It may be this bug or the machine, and a regression is not ruled out.

## Cause
Not traced. By reading, a waiting packet that moves with its slot may still be shed for its source's overload, as long as the destination says that it is behind. A destination is behind for a moment whenever it is handed a queue.

## Fix
None has been tried.

## Tests
It has none, since no scenario that repeats it has been kept.

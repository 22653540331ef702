# One folder, one name and one page for each mechanism

## The problem
At 8a53ebb8 the README had 7,300 words and the design 18,000, in one page. Neither used the words "migration", "failover" or "retransmit".
The code's folders followed processes, so the transport lay in three of them, and eight redesigns were about to edit the same files.

## The options
| option | for | against |
| --- | --- | --- |
| Rename after the redesigns | Nothing that is about to be deleted gets renamed. | The redesigns would be written in the old words, and every page twice. |
| Rename by hand | Each sentence can be recast. | `ledger` alone occurred 1,288 times, and all other work would have waited. |
| Rename by a script, before anything branches | It took minutes, and the compiler checks it. All 777 mutation rules still applied. | It cannot tell a word's senses apart. |

We chose the script. It is `tools/rename-once` in de4026a8. To bring in a branch from 8a53ebb8, merge that commit's parent, run the script and `cargo fmt`, and then merge the rest.

Before any rename, a test pinned the 694 names that users see, since most derive from Rust names. It allows new names, so that adding a feature does not touch it.

## The words
Journal entries from before de4026a8 keep the old words.

| then | now |
| --- | --- |
| heir | successor |
| install, hand-over | pre-copy, final copy |
| marker, scout, kept back | barrier ping, liveness probe, held for order |
| store, resend | retransmit buffer, retransmit |
| patience, shortcut, nap, stride, chores | timeout, fast path, coalescing delay, read budget, housekeeping |
| `Table` | `RoutingTable` or `FlowTable` |
| `Ledger`, `Watch`, `Office`, `Course`, `Overseer`, `Pace` | `ClusterState`, `FailureDetector`, `LeaderContext`, `OperationDriver`, `MoveDriver`, `Timing` |

## What the script could not do
"Life", "hold", "turn", "word", "history", "found", "seal", "stray" and "cursor" each have a second, ordinary sense in the same files, or their replacement is taken: a `Life` has a field `incarnation`. They are replaced by hand, as each page and folder is rewritten.

## Wrong guesses
- `Pace` could not simply become `Timing`, which the configuration already used. That one became `TimingConfig`.
- `patience` became `timeout` beside tokio's function of that name, and shadowed it in one file. The compiler caught it. Every other file with both words was read first.

# Keeping the test rig out of the program that ships

**The problem.** One program was both the product and its test rig. `--lab HOST:PORT` made any node obey a plain TCP connection,
which could cut its links, stop it in the middle of a move, or have it discard every flow that moved in. The flag was off by
default, but the branch that discarded flows stood in the move itself, and `Worker::forget_state` was public. A review of the code
found this; nothing had gone wrong yet.

**The options.** Only the last was built. The rest were reasoned about.

| option | why not |
| --- | --- |
| authenticate the connection | The code that breaks promises would still ship, one key away. |
| a Cargo feature | Cargo unifies features across a workspace, so building the two together would put the hooks in both. Two programs of one name could not be told apart. |
| faults only from outside, by a firewall and signals | It needs root, and cannot stop a node at an exact step of a move. The audit does this, and is the second judge for that reason. |
| **a second program, and hooks as a type parameter** | |

`Driver<M, T>` calls a `Tap` wherever a fault can enter. `ferry` gives it `()`, whose methods do nothing. `ferry-lab` gives it its own,
and otherwise calls the same `run` functions with the same options. So the scenarios no longer run the very file that ships. The
audit, the real clients and the tests of the commands still do.

**The planted defect** shows that a run can fail: slots arrive without their flows. With no door in the worker it must be planted
in the messages, and that took more than we guessed. Emptying the patches only aborts each move, since the source checks the
destination's count and digest. Offering the move a second time, empty, is refused, since a worker begins a move only once. So
`crates/tamper` keeps the state that it takes out, and forges the confirmations from it. The lab and the simulator share it, and
their tests of the defect passed unchanged.

**The test** is that `ferry` knows none of the commands or the flag, and has no symbol of the rig's crates.

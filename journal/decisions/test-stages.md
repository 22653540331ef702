# Running the tests in stages

## The problem
`make test` took 23 minutes on 32 cores, and its timed scenarios sometimes failed. They ran on half of the cores, beside the other half's tiers, 63 tests of the log and a compiler.
Meanwhile most of the 153 tests of the commands queued on one mutex, though they spend their time waiting.

## The options
- **cargo-nextest** runs each test as a process, and limits groups of them. It would have to be installed on every fresh machine, and cores and namespaces would still need a wrapper script. It was not tried.
- **Lanes inside the tests' rig**, by several mutexes and thread affinity. Each binary would then run by itself, with its own slow last test.
- **A small scheduler in `tools/test`.** It asks cargo for the binaries, and gives each job cores of its own. This was chosen. Plain `cargo test` still works, and still takes turns on the mutexes.

The simulator's tests could run at idle priority beneath the lanes, which would save a few minutes. They do not, since the lanes' tests have real leases and deadlines.

## What was measured
On eight cores of a machine that was otherwise full of compilers, the tests of the commands, the log and the real clients took about 950 s together, with one of the upgrades left out. Eight lanes would take two minutes for that.
The races take about 25 core-minutes on each transport, and the seeds over 80, so the simulator is the greater part of the whole.

The first whole run, at 1b5f75b3, took 34 minutes in a fresh clone on 16 cores, with the machine's other cores full of compilers: about 10 to build, 12.6 for computing, 6.2 for the lanes and 5.4 for the scenarios, which all passed.
Five jobs failed for changes in the product. Even if all but the scenarios halve on 32 cores, that is 20 minutes, so **the goal of 14 is probably missed.** It has not been timed on 32 idle cores.

Cargo builds incrementally by default, and the code that it then makes is slower. Thirty seeds took 4.0, 3.0 and 2.7 s of CPU in such a build, and 2.8, 2.1 and 1.9 s without, in alternate runs on a busy machine.
The incremental build also had line tables, and left 6 GB of its own files. So `make test` turns it off, and `make check` keeps it.

## A wrong guess
Every tier was believed to have a random loopback address. The tests of keys use 127.40.0.1, and five of them failed as soon as two ran at once. A fixed address in a later test would do the same, but only now and then.
So each test in a lane has its own network namespace. Where none can be made, they run one at a time.

## On 32 idle cores
At c7a89452 a fresh clone took 894 s: 181 to build and lint, 238 for computing, 177 for the lanes and 298 for the scenarios. An earlier run took 878 s, against a goal of 840. The log showed three places where cores stood idle or did needless work.

- **The build is a chain of crates,** so it leaves many cores idle. Tests that read no clock now start as soon as their binary is built, below the compiler's priority. The races have the lowest, since they are many and short, and so fill the end of the stage.
- **A test of 46 s began last** among the lanes, and ran alone for most of that. The long ones now begin first.
- **Line tables** were compiled and linked into every binary. `make test` leaves them out.

A profile of the seeds and the races is flat: `memmove` has 5%, the allocator about 8%, and no function of ours over 4.3%. So no small change to the simulator would save much.
The scenarios were left as they are, one at a time on the whole machine, since that is part of their conditions.

With those changes, and a day's new tests, one run in a fresh clone took 807 s: 344 to build, lint and compute, 163 for the lanes and 300 for the scenarios. The hypervisor took 178 s of its 32 cores' time.
So the overlap and the line tables together saved 75 s, and were not timed apart. The order of the lanes saved 14 s. One seed and some races failed in that run for changes in the product, and ran to their ends.
`make check` has not been timed on an idle machine.

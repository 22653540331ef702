# Fuzzing

**The problem.** No input from a socket or a file may panic a node, or make it allocate without bound. Most of the
code behind our parsers is reached only with some state in place, and past a checksum.

**How.** Each target in `fuzz/` is a plain function. Its input is a series of steps for the real machines, with waits between. The
seeds are recorded from a small tier that moves slots and loses a worker, so they follow the formats. Every input must stay under
32 MiB of heap, overflows are checked, and there is no sanitizer, since none of this code is unsafe. `make fuzz` runs all under
libFuzzer. `make test` runs a *blind sample*, 20,000 random changes to the seeds for each target with no feedback from coverage,
and every input in `fuzz/failures`.

| target | what it feeds, and what else it asserts | inputs | edges |
| --- | --- | --- | --- |
| `edge` | a switch, and then a worker, which must be able to read all that it passes | 10 M | 1,907 |
| `fabric` | a switch with a store, and workers with a move open | 10 M | 2,700 |
| `packets` | a slot, with checksums mended; they stay right, and any state survives a move | 10 M | 1,114 |
| `patches` | a moving slot's state, to a destination, which then moves it again and serves | 20 M | 1,079 |
| `frames` | frames, the hello and messages; each encodes back the same | 10 M | 2,707 |
| `messages` | any decoded message, to each machine | 10 M | 7,372 |
| `seal` | only what a key holder would seal opens, and once | 10 M | 300 |
| `etcd` | etcd's answers; batches have no gap | 10 M | 1,527 |
| `log` | batches and snapshots, from which a coordinator then leads | 10 M | 5,026 |
| `talk` | what the log's [supervisors](log-disks.md) tell each other, and etcd's report of a disk | 10 M | 1,038 |
| `config` | TOML and JSON; what is accepted reads back the same | 10 M | 5,468 |
| `scenario` | scenario files | 10 M | 3,315 |

Edges are libFuzzer's count, libraries included. The runs were made while the code changed. Those of `edge`, `fabric` and
`packets` are sums over several processes with one corpus, and 2.3 M of each of the first two came before the [port halves](port-blocks.md).
Leaving, health checks and two-step configuration came later still: at first only `log`, `messages`, `fabric`, `patches`,
`config` and `scenario` were run after them, for about a minute each, and found nothing.

**Found, and fixed.**

1. `messages`, at the 35th input: a change to the table that names a slot which does not exist panicked a worker.
2. `log`, within a thousand: the same in a record panicked every coordinator that read it, at each start. Tables, changes,
   records and snapshots are now checked once, in `soundness.rs`, and a node keeps what it had.
3. `packets`: an echo reply with identifier 0, sequence 0 and no data left with the checksum `0000`, where only `FFFF`
   is right. An incremental update cannot tell the two zeros apart.
4. `log`: a snapshot whose last operation had the highest number overflowed. The blind sample found this, and libFuzzer
   did not in 10 million: the largest varints take luck, even with them in its dictionary.

By reading, since inputs are at most 1 KiB: the message that begins a move could name one slot millions of times and get a copy
for each, and an install could bring any number of flows. Both are now bounded. So are some sums of a peer's counts, and a
configuration with fewer addresses than the last no longer panics a coordinator.

**Wrong guesses.** Two failures were the targets' own. A switch rightly refuses more than a worker does. And libFuzzer
forged a seal within 23,000 inputs, by watching the comparison of the tags from inside the process.

**Not covered.** TLS, HTTP and gRPC are left to their libraries. A backup's envelope is not fuzzed, only the batches and
snapshots in it. A node with the keys can still do harm that is no panic, and a decoded frame can take some tens of times
its 16 MiB. A stored failure is in the formats of its day, so those of the log and of messages are also among the seeds.

**Again on `e10a681`,** after all those changes, and cut short after three minutes: `config`, `etcd`, `frames`, `patches`,
`scenario` and `talk` reached 10 million inputs, `messages` 9.6, `log` 9.0, `seal` 5.7, `packets` 5.5, `edge` 3.0 and
`fabric` 2.0. None failed.

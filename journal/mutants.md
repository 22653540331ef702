# Taking each rule out

**The problem.** A reviewer took twelve safety rules out of the code, one at a time, and three went unnoticed: the source's check of
the digest and the count, the second look at the lease before sending, and a destination's refusal of state while it has no lease.
[An earlier trial by hand](simulator.md#can-it-fail) had left nothing that could be run again.

**The options.**

| option | |
| --- | --- |
| `cargo-mutants`, which changes every operator and function | Not tried. It builds once for each of thousands of changes, most of them to speed or to counters, and cannot say which *rule* has no test. |
| a patch for each rule, and a build for each | Not tried. A build of `protocol` and the simulator is tens of seconds of CPU, and a patch goes stale whenever a neighbouring line changes. |
| **an expression for each rule, all in one build** | Each is wrapped in a test of an environment variable, in a copy of the sources. This is known as *mutant schemata*. 140 rules took 79 s, with the build, on a busy machine. |

The price is that a rule must be one expression, and that the list is written by hand. It shows that the listed rules are tested,
and not that every rule is listed. A rule whose code or test has gone is reported as stale.

**What it found.** Of the first 143 rules, 57 could be taken out with every race and every test of `protocol` and `flows` still passing.
The seeded runs would have caught some of those. We did not find out how many, at a minute of CPU each: a rule that one seed in
thousands depends on loses its test whenever the draws change. No rule turned out to be wrong.

The survivors were of three kinds.

- **A second rule covers it.** The lease is checked on reading, on processing and on sending. Nothing is planned to a worker that
  is about to be fenced, and what is open is closed: the one race passed with either.
- **No fault of the simulator's reaches it**, such as a confirmation with a wrong digest.
- **It needs a rare order of events**, such as a late acknowledgement that meets a link's next owner.

So `crates/protocol/tests/rules` hands one machine exactly the input that a rule is there for. Some fifty such tests take 20 ms.

Rules that were written afterwards mostly came with their entries. A second reading of the protocol added 39, for slots, flows and histories.
Four of those had no test, all in a takeover: the write before a foreign node is told to give up its life, the lease for which it counts
as heard, the lost history's longer lease, and the tenth for drift.

**Wrong guesses.**

- That the races named `a_leader_that_wakes…` test the rule that a request waits for a write that began after it. They pass without
  it. Our first mutant failed them, and 71 more, but only because it lost requests altogether. A mutant that fails nearly everything
  has probably broken something other than its rule.
- That a rule which many races catch is safe with any one of them. One such race stopped catching its rule after an unrelated change,
  the same afternoon.

`make mutants` is not a part of `make test`: it needs a second build, and the tests that it names are all in there.

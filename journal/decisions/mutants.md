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

## The first full run of 774

At a60f3caf six mutants did not build: three were no whole expression, and three had the wrong type. `--check` cannot see either.
Once they were mended, 23 survived, two of those six among them. After what follows, a second full run killed all 774. No rule turned
out to be wrong, and the product was not changed.

What hid each was found by reading, and not by taking both rules out. A test marked *direct* checks only the rule's own effect, in one
function or one message. It does not show that a client would suffer without the rule.

| rule | why it survived | now |
| --- | --- | --- |
| A line of the NAT log counts only if its checksum fits | The mutant also dropped the sum, so every answer had a gap | a smaller mutant, and the same test |
| An old packet takes no shortcut | The bound for clocks that change their rate refuses it too | **a larger mutant**, without both |
| A packet's age is told by its slot's clock | That bound again, for a move to a slower clock | another old test |
| A switch counts from when it listed the worker | not traced | another old test |
| A change of routes forgets nothing | not traced | another old test |
| Two VIPs never share a backend | not traced | another old test |
| A handshake is cut short at a flooded VIP | Beside a silent switch, handshakes have a limit of their own | another old test |
| An earlier owner's last reading bounds an age | The owners have a rate against the leader | a new race, in which that starts again too |
| A rate against an ended life is kept, and is passed on (two) | Likewise | direct |
| A worker goes by the newest roster | not traced; two other races do fail | direct |
| An offer has the roster | So has the hand-over | direct |
| An unlisted voter undoes what the switches showed | not traced | direct |
| A far next hop is not asked again too soon | not traced | direct |
| A move's markers are not the packets' cost | not traced | direct |
| A source tells of releases when probed | It tells with each request for a lease too | direct |
| A late request counts from when it was sent, and for no longer than its lease (two) | `sent_after` bounds the owner's reign too | direct |
| A switch that wakes sheds nothing by an old word | A word that is read 50 ms late has run out anyway | a new test, which reads it a turn later |
| A switch measures by when packets came | The mutant says too little, and the test looked only for too much | a new test |
| A hold with no time left ends without its export | not traced | a new test |
| A packet of a switch's earlier life is not processed | A worker that has heard the later life has given up on it | a new test, at the slot's next owner |
| A switch that is done does not vote | As a rule it is taken out of the table at once | a new test, in which it stays listed |

## Rules that did not compile

`--check` shows only that a rule's code is still there. At c2aeeec7 the whole tool did not build, since 23 rules replaced a part of an expression or a constant, or named something that was gone. They have been rewritten, and only those 23 were then run.
Eighteen fail their tests. These five survive, and it has not been traced whether the test or the rewritten rule is too weak:

- A switch passes on which switches other workers know to be ready.
- A turn sends only a few barrier pings. The rule no longer lifts the whole limit, which is the size of an array.
- A switch's linger leaves room for a hold until its waits have used that up.
- A slot's new owner logs its forwards.
- An overloaded source retries once, which sets the pace.

So `make mutants` did not pass, and the other 950 rules had no result.

## What became of those five

This is by reading. **None has been run since**, and the whole list [still has no result](../bugs/lenient-checks.md).

| rule | why it survived | now |
| --- | --- | --- |
| A switch passes on which switches are ready | Not traced | A direct test |
| A turn sends only a few barrier pings | The mutant left the array's limit in place | A mutant that sends all the repeats that are due, and the same test |
| A switch's linger leaves room for a hold | Not traced | The direct test of the two thresholds. The race stays |
| A slot's new owner logs its forwards | Not traced | A new test |
| An overloaded source retries once | | The rule is gone, since such a source now retries as any other does |

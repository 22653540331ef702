# Going on after the log has restarted with its witnesses

## The problem
A log that is put back together with most of its witnesses looks just like one that has lost power ([witness-gaps](../bugs/witness-gaps.md)). It must not revive a fenced owner beside its successor, and a power cut should need nobody.

## The options
| option | what `model/restarts.rs` found | cost |
| --- | --- | --- |
| Restarted witnesses vouch, as before | Two owners. | |
| Wait for every listed node | Two owners, with no second copy of the tier. The successor joined after the copy was taken, so nobody waits for it. Later the switches hear it, fetch its table and revive it, while the leader renews the old owner. | An operator, if a host stays down. |
| Always wait for the operator, and let recovered switches revive nobody | Not modelled. | An operator after every power cut, and no traffic from restarted switches while no coordinator leads. |
| Wait for every listed node, and let recovered switches revive no worker that their files lack | Not modelled. | Switches that are put back would stop every instance that has restarted since, even with no partition. |
| **Wait for every listed node, and then log a resumption that switches do not cross** | One owner in every state. | As the second. One record, and one number in the table. |

The chosen rule gives two owners only while two copies of the tier run at once: the switches are put back once more while the log runs on apart from them (`SecondCopy`).

## Waiting out the last lease
The rule also gave two owners if the copies started before the originals' last lease had run out ([put-back-at-once](../bugs/put-back-at-once.md)). No node can tell that from a real restart, so either one owner or the time to recover must give way.

| option | one owner | cost |
| --- | --- | --- |
| Tell the operator to wait three seconds | Only if that is heeded. | None. |
| Always wait for the operator, and let recovered switches revive nobody | Yes. | An operator after every power cut. |
| Keep the time of the last renewal in memory that outlives the process | No. The last process may have run on another host. | A write for each round of leases. |
| **Wait for a lease after the restart** | Yes, in the model and the races. | The times below. |

| in the simulator, from the switches' start | before | with the wait |
| --- | --- | --- |
| The log and two switches of three restart, and an instance's lease has lapsed | under 0.3 s | 2.2 s |
| All switches return after 30 s, with no coordinator | under 2 s | under 2.5 s |
| The whole tier returns from a power cut | under 5 s | 5.4 s |
| Switches restart under a log that has run on | under 0.3 s | the same |

The wait was built once and taken out, because eight races on those times failed. A right answer comes before time, so it went back in, and those races now have the longer limits.

## Wrong guesses
- **A switch's own table shows what it knows.** One that had never restarted, and had missed everything, renewed the unlisted successor and helped to revive the old owner too. So each tells the latest table that any worker has shown it.
- **A majority of the switches will do, if the others are merely dead.** The model gave two owners in 12 steps. The switch that was not heard knew of the successor, and revived it together with one that had missed everything.
- **Refusing the other table is enough.** A switch that could not take the successor's table went on renewing it, and revived the old owner. It now revives nobody while it knows that it is behind.
- **A leader in doubt may renew leases that still hold.** Recovered switches can have revived the old owner, and the leader then keeps it going after they have changed sides.
- The first model kept positions apart from tables, and each node's answer to the roll call. It found nothing in a minute and six million states, not even with the rules taken out.

## When the roll is called
The first version called it whenever fewer than half of the witnesses vouched and no coordinator had watched the log. That had the tier ask for its operator when witnesses were merely down, and when only the coordinators and the switches had restarted.
It also sent every witness an extra request at the start. It was taken out again, and came back with these changes:

| question | first version | now |
| --- | --- | --- |
| Has the log restarted? | Yes, unless a coordinator has seen it at least once a lease. | Nor if its store is still in the Raft term that the head names. Any restart begins a later term, on old disks too. |
| What if fewer than half of the witnesses answer? | Roll call. | The leader waits for them, as it always has, and `ferry forget` ends that. |
| What is logged meanwhile? | Commands. | Commands and moves, neither of which takes effect without the witnesses. Still no fence or join, which would shorten the roll. |
| How is a witness vouched for? | By a field in every request. | By the update of its position. Only one that restarts with nothing to catch up on is sent more. |
| What does `ferry confirm` answer? | Whatever was open. | One question, which it prints. The request names the missing nodes, so the confirmation of a restore cannot pass for it. |

One more narrowing failed. If the roll is called only once most witnesses have *said* that they restarted, the model gives two owners (`OneRestartedWitnessVouches`). [The bug's file](../bugs/witness-gaps.md#what-no-rule-can-prevent) has the run.

An operator's own etcd gets no credit for its term. `etcdutl snapshot restore` starts counting again, so a cluster that has had one election would be restored into the term that its head names.
There a follower trusts the log if it sees a trusted head move, with no break longer than a lease. On either kind of store, an unbroken watch carries trust over an election among the members.
This takes it that nobody stops a log, puts it back and starts it within a lease, while losing only steps that the coordinator has not read.

The model leaves that out, as it does moves, changes of voters, switches that all restart within a lease of fetching a table, and a leader's messages that arrive over a lease late.

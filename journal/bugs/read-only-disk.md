+++
status = "mended"
+++

# read-only-disk: after a power loss, one read-only disk keeps the log down, though two disks are good

## How it showed
The member with that disk resumed, its etcd exited at once, and it resumed again. The member furthest behind waited for it. There was no leader in 60 s.

## Cause
A disk that could be read counted as one that could vote.

## Fix
A member whose etcd has ended, for whatever reason, tells the others so for a second, with where its log ends. The one furthest behind then resumes in its place, if
the third holds all that the failed one does. A member that has resumed says where its log ended then.

If the failed one's log ends later than both others, nobody can tell a last write that was never confirmed from confirmed ones that a rewound disk has forgotten. So another member
**adopts** its log: it fetches that disk from the failed member's supervisor, checks it, and keeps its own name and the later of the two terms. To Raft that is as if the last leader had reached it too. Then the rule above holds.
A first fix counted an unwritable disk as lost, and so lost those writes.

## Cost
After a power loss the log is down until the failed member has tried once to start, and until its disk has been copied if need be. The supervisors' talk has a question, a new answer and a new field, and etcd two more commands.

## Tests
- `after_a_power_loss_the_log_returns_without_a_disk_that_is_read_only` in `crates/ferry/tests/log/damage.rs`
- `after_a_power_loss_the_log_returns_without_a_member_whose_port_is_taken` in `crates/ferry/tests/log/damage.rs`
- `two_go_on_without_one_that_cannot_run_only_if_they_hold_all_that_it_does` in `crates/node/src/log/member/plan.rs`
- `the_log_returns_with_writes_that_only_a_read_only_disk_has` in `crates/ferry/tests/log/damage.rs`
- `a_member_that_took_over_a_rewound_log_makes_no_quorum_with_its_lender` in `crates/ferry/tests/log/damage.rs`

## Review
The first fix let a rewound disk and a lagging one go on without confirmed writes that the read-only disk held, and did nothing for a taken port. The rule above replaced it.
A second review read that rule for races between the three and for a second founding, and found none. With its condition taken out, the tests lose a confirmed write.
A third review found the adoption safe. By reasoning: a log that ends later holds every confirmed write of one that ends earlier, so the adopter loses none. Its term never falls, and it counts as having voted in that term, so no term gets two leaders.
It starts only while the lender stays out, and the lender then needs the third member to start. A new test lends a rewound disk, and brings the lender back while the third is down: there is no quorum, and no write is lost.
On the shipped program, under load, the log also went on after adopting logs that were 3,000 entries ahead, and the lender rejoined.
The old test that the log stays down in this case is gone. The one in its place checks for lost writes in the same way.

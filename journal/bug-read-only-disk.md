# read-only-disk: after a power loss, one read-only disk keeps the log down, though two disks are good

**Partly mended.**

## How it showed
The member with that disk resumed, its etcd exited at once, and it resumed again. The member furthest behind waited for it. There was no leader in 60 s.

## Cause
A disk that could be read counted as one that could vote.

## Fix
A member whose etcd has ended, for whatever reason, tells the others so for a second, with where its log ends. The one furthest behind then resumes in its place, if
the third holds all that the failed one does. A member that has resumed says where its log ended then.

If the failed one's log ends later than both others, nobody can tell a last write that was never confirmed from confirmed ones that a rewound disk has forgotten. So the log waits.
A first fix counted an unwritable disk as lost, and so lost those writes. Copying them from a member that cannot run would end the wait, and was not tried.

## Cost
After a power loss the log is down until the failed member has tried once to start. The supervisors' talk has a new answer and a new field.

## Tests
- `after_a_power_loss_the_log_returns_without_a_disk_that_is_read_only` in `crates/ferry/tests/log/damage.rs`
- `after_a_power_loss_the_log_returns_without_a_member_whose_port_is_taken` in `crates/ferry/tests/log/damage.rs`
- `writes_that_only_a_read_only_disk_has_are_not_lost` in `crates/ferry/tests/log/damage.rs`
- `two_go_on_without_one_that_cannot_run_only_if_they_hold_all_that_it_does` in `crates/node/src/log/member/plan.rs`
- `the_log_returns_with_writes_that_only_a_read_only_disk_has` in `crates/ferry/tests/log/damage.rs`, which is expected to fail

## Known issue
If all members of the log stop at once, and one then cannot start (its disk is read-only or full, or its port is taken) and has a later write than both others, the log stays down and no slot moves or gets an heir. That member says `etcd ended` again and again: mend what it complains of, or copy its folder to a good disk. If you are sure that neither other disk was rewound, you may give it an empty disk instead.

## Review
The first fix let a rewound disk and a lagging one go on without confirmed writes that the read-only disk held, and did nothing for a taken port. The rule above replaced it.
A second review read that rule for races between the three and for a second founding, and found none. With its condition taken out, the tests lose a confirmed write.

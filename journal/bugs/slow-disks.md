+++
status = "mended"
+++

# slow-disks: slow disks keep successors from the nodes, and leaders change twice a second

## How it showed
An independent test delayed each sync of the switches by 0.3 s, and killed an instance. None of its flows was reset in 50 s, and the term reached 103.

## Cause
A leader gives way if no switch has the successors a second after they were named, and each later leader gets 0.25 s. The change was waiting for the witnesses' disks, and each new leader began that wait again.

## Fix
A leader does not give way while most witnesses have answered it within the last half second. They answer even while their disks are busy.

## Cost
A leader that the switches stop hearing just after such an answer gives way up to half a second later.

## Tests
- `slow_disks_depose_no_leader_that_has_yet_to_tell_of_successors` in `crates/sim/tests/races/outages.rs`

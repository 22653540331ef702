+++
status = "mended"
mechanism = "The log and its witnesses"
+++
# move-after-power-cut: a member cannot be given a new address, as documented, after a power cut

## How it showed
An independent test at 2c715550 cut the power of all three members, and replaced one host at a new address by [the manual](../../docs/log.md). `ferry log-move` exited with 1 after 30 s, and the log stayed down, in two runs of two. With no power cut it succeeded.

## Cause
After a power cut the two others wait for the third before they vote, and ask for it at its old address. `ferry log-move` needs their quorum to change that address.

## Fix
While it finds no quorum, `ferry log-move` gives the new list to the members' supervisors. One that gets no answer from the old member then counts it as stopped on an empty disk, for as long as the command runs.
That is just what it would hear from a replacement at the old address, so it is as safe as that: the two others hold every confirmed write between them, unless one of their disks is old too.

## Cost
After a power cut, the command is the operator's word that the old member's disk is lost.

## Tests
- `a_member_that_does_not_return_from_a_power_cut_is_given_a_new_address` in `crates/ferry/tests/log/moving.rs`
- The case `control-hosts:replaced` in `tools/promises/cases/control_hosts.py`

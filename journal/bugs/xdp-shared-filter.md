+++
status = "mended"
+++

# xdp-shared-filter: AF_XDP bypassed filters that it should have given way to

Found by an independent test.

## How it showed

A filter was added to a shared tc block that the switch's device used. Three seconds later 100 of 100 barred packets passed. A blackhole route under loose reverse path filtering was bypassed too, and so were BPF programs that were there from the start.

## Cause

The switch listed the changes that add a filter: a new tc filter with its device's index, and the strict reverse path setting. A shared block's notice has another index.

## Fix

The lists are turned round. Every notice from tc counts, unless it is of a known kind and names another device. Any reverse path filter counts, unless it is loose and every route and rule that the switch has seen leads somewhere.
The kernel keeps the notices of ordinary routes from the switch, so a routing daemon cannot overflow its socket. At its start the switch also asks for BPF programs on its device, its network namespace and its cgroup.
[Other BPF programs](xdp-unseen-bpf.md) are still missed.

## Cost

More hosts use the socket with `--xdp auto`: those that change a queueing discipline of the edge's device while the switch runs, those with any blackhole under loose filtering, and those whose BPF programs only count packets. To name the device overrides that.

## Tests

- `xdp_gives_way_to_a_filter_that_is_added_later` in `crates/ferry/tests/commands/tunnel.rs`
- `xdp_is_not_used_where_a_bpf_program_may_guard_the_edge` in `crates/ferry/tests/commands/tunnel.rs`
- `xdp_stays_through_changes_that_filter_nothing` in `crates/ferry/tests/commands/tunnel.rs`

None attaches a program to a cgroup, since that would reach outside the test's namespaces.

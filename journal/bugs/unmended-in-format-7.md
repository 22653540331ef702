+++
status = "mended"
+++

# unmended-in-format-7: several fixes that keep customers apart need the new build or format 8

## How it showed
A review found that several fixes did not work in format 7. None was rerun in that format on real processes.

## Cause
Format 7 does not record who held a range or a VIP before, and its builds decide without that. Three rounds of fixes made new nodes work it out by themselves, and each left cases that an old process decides:
an old switch admitted a last holder and joined fragments unchecked, a table from an old leader had no removed routes, and a worker that started after a hand-over could not tell that there had been one.

## Fix
No node works in format 7 any more. This build speaks formats 8 and 9, so a running tier of format 7 must first be finalized by ad4df48b. Everything that format 7 stored still opens.
[The decision](../decisions/leaving-format-7.md) has the options.

What format 7 never stored cannot be brought back. A range that changed hands before its tier had format 8 may be missing from the table's removed routes, as it is after a finalization by ad4df48b.

## Tests
- `the_disks_of_every_release_open_and_the_tier_comes_back_at_its_size` in `crates/ferry/tests/commands/upgrade.rs`
- `the_log_of_a_tier_of_format_8_is_not_migrated_while_one_of_its_nodes_runs` in `crates/ferry/tests/commands/upgrade.rs`
- `a_roll_to_another_format_is_refused_before_anything_is_drained` in `crates/ferry/tests/commands/upkeep.rs`
- `a_backup_of_format_7_keeps_its_removed_routes` in `crates/protocol/tests/rules/hand_overs.rs`

+++
status = "mended"
+++

# refused-yet-changed: a refused VIP command had changed something

## How it showed
Two independent tests ran `ferry vip remove-backend` while another change waited for a frozen switch. It exited with 2, yet 18 of 60 connections were reset. `add-backend` with a good address and then a bad one exited with 2, and added the first.

## Cause
A removal was two writes, and the second was refused because the first still waited. The command also sent one request for each backend. `ferry config remove-backend` and `remove-vip` killed the flows only after their wait, so a timeout left them running.

## Fix
Each command is one request, whose records share a batch. A removal is one record, which takes effect at once in both the table and the configuration that waits. To keep it waiting in the rollout was rejected, since a later change could then give the address to another service before the flows had ended.

Format 7 has no such record. There the leader logs both steps in one batch, and refuses the whole request if the first would have to wait. The commands then kill what the log cannot name.

## Cost
A removal no longer waits behind an addition. If the only backend is removed while its replacement still waits for a switch, the VIP refuses new connections until then.

## Tests
- `a_removal_takes_effect_while_another_change_waits_for_a_switch` in `crates/protocol/tests/rules/edits.rs`
- Its test of format 7 went when [no node worked in that any more](../decisions/leaving-format-7.md).
- `an_edit_that_is_refused_changes_nothing_and_stays_refused` in `crates/protocol/tests/rules/edits.rs`
- `a_vip_command_changes_no_more_than_it_says` in `crates/ferry/tests/commands/watching/editing.rs`

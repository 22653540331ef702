+++
status = "mended"
+++

# keys-ignored: VIP requests and kills ignored their idempotency keys

## How it showed
An independent test sent requests again with the same key. A repeated removal of a backend undid a confirmed `add-backend`, and reset 13 of 60 connections. A repeated kill ended 20 flows that had opened after the first was answered.

## Cause
The API made a VIP's edit by reading and replacing the configuration, with no key. A kill never went through the log.

## Fix
The leader applies a VIP's edit itself, as it does a tenant's, and logs a receipt with it. A kill looks its key up, walks the slots, and logs a receipt before it answers, all within one turn of the surveys. A kill that got no receipt was never answered, so it is made again.

VIP edits were also always forced. Now one is refused without force if it ends a translated flow, if it replaces the list of backends by one in which none serves, or if only a tenant's route leads to a new backend of a VIP that has no tenant. To refuse `drain` of the last backend or `set --protocol` was rejected: each names what it does, and ends no flow.

The text of a logged refusal is cut at 4 KiB, since some quote a name from the request.

## Cost
A kill takes three more writes to the log. A receipt has no room for details, so a repeat gets no `differences` and no `flows`. In format 7 a repeated kill also says that it matched none.

## Tests
- `a_removal_that_comes_again_does_not_undo_a_later_change` in `crates/protocol/tests/rules/edits.rs`
- `the_key_of_a_kill_recalls_whether_it_was_complete` in `crates/protocol/tests/rules/edits.rs`
- `a_logged_refusal_is_short_however_long_the_name_in_it` in `crates/protocol/tests/rules/edits.rs`
- `a_kill_or_a_removal_that_comes_again_with_its_key_changes_nothing_more` in `crates/ferry/tests/commands/watching/editing.rs`
- `a_port_that_has_a_translated_flow_becomes_a_backends_only_by_force` in `crates/ferry/tests/commands/watching/editing.rs`

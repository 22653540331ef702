+++
status = "mended"
+++

# impatient-search: a command gave up a search for flows that was making progress

## How it showed
On starved cores, `a_tenants_vip_with_many_backends_needs_no_force` failed in two of six runs. The search of 4,096 slots took longer than the command's `--patience`.

## Cause
The leader searches for a little over a second for each try. The client counted its patience from the first try, since the answer did not say whether the search had advanced. And a try that timed out discarded all that the earlier ones had seen.

## Fix
The answer says how many slots have been searched, and patience counts from the last time that this rose. The leader keeps a search's progress during the next try.

## Cost
A command can take longer than `--patience`, for as long as the search advances.

## Tests
- `a_search_that_makes_progress_outlasts_its_clients_patience` in `crates/node/src/api/repeat_tests.rs`

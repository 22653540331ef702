+++
status = "mended"
+++

# checked-by-later-format: during an upgrade a change was checked by the rules of the next format

## How it showed
A review of changed tests found that a refusal had lost its test, which failed when it was put back. While format 7 was active, the leader accepted a forced change that took hosts from a route and moved the rest to another next hop. Those hosts' flows would end in its second step. 1f2b04bf refuses it.

## Cause
`validate_change` and `check_waiting_removals` worked out the removals by the rules of format 8, while the table went by those of format 7.

## Fix
Both use the active format.

## Cost
None.

## Tests
- Its test of format 7 went when [no node worked in that any more](../decisions/leaving-format-7.md).

+++
status = "mended"
+++

# new-cli: during an upgrade, the new `ferry` could not change several backends

## How it showed
An independent test followed the runbook, which installs the operator's program first. Against the released coordinators, `vip add-backend`, `drain` and `remove-backend` with two backends exited with 2. So did `config remove-vip` of a TCP and UDP pair.

## Cause
Such a command has become one request, which the released coordinators cannot read.

## Fix
After that refusal the client sends one request for each backend and VIP, as the released program did. To go by the active format would also have split requests to new coordinators, which take them whole or not at all.

## Cost
With old coordinators a command can stop half way. A refusal then says what was changed.

## Tests
- The fix and its test went when [no node worked in format 7 any more](../decisions/leaving-format-7.md).

+++
status = "mended"
+++

# shared-user: on the runbook's hosts, a switch can read the coordinator's and the log's keys

## How it showed
By reading: all four units ran as one user, and the runbook put every key of a host in one folder, with the operator's token.

## Cause
One user's processes can read each other's files, through `/proc` if need be.

## Fix
The coordinator and the member of the log each have a user, and a folder of keys that only it can read. A switch and an instance still share theirs, which their shared memory needs.

## Cost
Hosts must be set up again, which the new format needs in any case.

## Tests
- `no_role_can_read_the_keys_of_another_on_its_host` in `crates/ferry/tests/commands/units.rs`

That runs the runbook's own commands, with stand-ins for `ssh` and `scp`, and reads the units. The new units have not been run under systemd.

## Review
Only read, and not run under systemd. Nothing was found.

+++
status = "mended"
+++

# health-port: `vip set --health-port` dropped the check's HTTP path

## How it showed
An independent test changed only the port of an HTTP check. A backend that answered 503 then got half of the new connections.

## Cause
`PATCH` replaced the whole `health` table with the part that was given.

## Fix
`PATCH` is a JSON merge patch (RFC 7396), so it keeps the keys of `health` that it does not name. To merge in the command would have lost one of two changes made at once.

## Cost
A program that drops the path must now send `"http": null`. The command does that with `--health-check`.

## Tests
- `a_vip_command_changes_no_more_than_it_says` in `crates/ferry/tests/commands/watching/editing.rs`

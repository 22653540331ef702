+++
status = "mended"
+++

# squatted-ports: any user of an instance's host can make it drop accepted packets

## How it showed
The user `nobody` bound the workers' source ports. After a lull, 508 of 2,000 flows passed, and neither the status nor any alert said so.

## Cause
The ports were shared by `SO_REUSEADDR`, which admits every user. One who binds and then clears the option makes each later bind fail, and a path with no socket dropped its packets.

## Fix
`SO_REUSEPORT`, which admits only the same user. A path that gets no socket [sends by the one that reserves the port](no-descriptors.md). `FerryWorkerDropping` fires on failed sends.

## Cost
None.

## Tests
`a_stranger_cannot_keep_a_worker_from_its_own_source_port` in `crates/node/tests/driver/neighbours.rs`.

The first reproduction, run again: `nobody` got none of 8 ports, and all 2,000 flows passed, before a drain and after it.

## Review
An independent review only read the fix, and found nothing.

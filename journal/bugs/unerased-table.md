+++
status = "mended"
+++

# unerased-table: a switch that cannot erase its table does not join

## How it showed
In a scripted race, a switch whose disk hung stayed unready after a crash, though a coordinator led, and did not say why.

## Cause
Since the fix for [replaced-recovery](replaced-recovery.md), a switch erases the table on its disk before it asks the log to replace its last incarnation. It waited for that without a limit. A disk that is merely full can still erase.

## Fix
It waits for five seconds, and then asks to join all the same. The leader counts no fence at that switch until its file has it, as before.

## Cost
Its old file stays, and so is like an old copy if the switch crashes again. A switch now [catches up](rewound-hosts.md) before it uses one, so that adds only to what is left of [replaced-recovery](replaced-recovery.md).

## Tests
- `a_switch_whose_disk_hangs_joins_again_after_a_crash` in `crates/sim/tests/races/recoveries.rs`

+++
status = "open"
severity = "medium"
breaks = ["N24"]
harm = "refusal"
summary = "A tenant's VIP with hundreds of backends cannot be added without `--force`."
when = "`vip add --tenant` lists many backends, such as 200 at 512 slots."
effect = "It exits with 3, saying that no leader answered, though the tier is healthy."
remedy = "Add ten backends at a time. Or give `--force`, which ends any flows that have their ports."
+++

# many-backends: the search for flows on new backends' ports outlasts the command

## How it showed
An independent test ran `vip add --tenant` with 200 backends on an idle tier of 512 slots and 2 cores. It exited with 3, "no leader answered", after 16 s. Ten backends work, and so does `--force`. It is new since 1f2b04bf, where it took 0.2 s.

## Cause
By a reading of the code, `node/src/api/port_search.rs` surveys every slot once for each backend.

## Fix
None was tried. One walk through each slot could look for all the ports.

## Cost
Not known.

## Tests
- `a_tenants_vip_with_many_backends_needs_no_force` in `crates/ferry/tests/commands/watching/editing.rs`

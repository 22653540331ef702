+++
status = "mended"
+++

# nat-log-outage: a power cut or a very long stall loses NAT log lines

## How it showed
It is what was left of [nat-log-tail](nat-log-tail.md), by a reading of the code. A power cut took the last second of lines, and a disk that fell 590,000 lines behind lost all later ones.

## Cause
A flow carried traffic before its line was on a disk, and memory is finite and does not outlast the power. No system can both log every flow that it carries and never make a new flow wait:
if a first packet leaves before its line is stored, cut the power at that moment, and all that survives is the same as in a run without that flow.

## Fix
[A new flow waits for its line](../decisions/nat-log-wait.md), or is refused. `FERRY_NAT_LOG_WAIT=false` keeps the old choice.

## Cost
A new NAT flow's first packets wait for one or two syncs. A disk that stalls for a second refuses its instance's new NAT flows until the tier has drained it.

## Tests
- `so_it_is_however_long_the_stall` in `crates/node/src/nat_log/tests/spool.rs`
- `whatever_a_power_cut_takes_makes_no_answer_certain_and_wrong` in `crates/node/src/nat_log/tests/spool.rs`
- `a_new_flow_waits_for_its_line_and_an_open_one_does_not` in `crates/sim/tests/races/moves/nat_log.rs`
- `a_sample_of_seeds_passes_with_new_flows_waiting_for_the_nat_log` in `crates/sim/tests/seeds.rs`

+++
status = "mended"
+++

# long-overload: several seconds of overload delay packets by most of a minute

## How it showed
In an independent test at 1f2b04bf, with some two dozen switches on UDP, two million flows, and twice the workers' capacity for several seconds.
In four runs of four packets took 18 to 51 s, and `ferry-lab` called the run invalid. 8a53ebb8 kept the waits under 300 ms.

## Cause
The fault was the runner's. It keeps each flow's outstanding packets in a line, and for each packet that was shed it searched that line from its end. A heavy flow has thousands of packets outstanding, and most of them are shed.
Once a traffic thread fell behind, the lines grew longer, and it never caught up. The delays were the time that packets waited for the runner.

## Fix
The runner remembers which packet follows which in a flow that has had one shed, so it goes over each only once.

With 24 switches on UDP, one worker at twice its capacity and `flow_zipf = 1.1`, the run used to be invalid, with delays of 28 s and the runner 5 s late. Now the runner was 22 ms late, and the longest delay was 253 ms, on six shared cores. The run with two million flows on a whole machine has not been repeated.

## Cost
One entry in a hash table for each outstanding packet of such a flow.

## Tests
`a_heavy_flows_shed_packets_leave_its_line_quickly_and_the_line_stays_whole` in `crates/lab/src/check/ledger.rs`.

+++
status = "open"
severity = "high"
breaks = ["B14"]
harm = "lost packets"
summary = "A switch takes nearly twice as long as the last release's over plain VXLAN that comes in long runs, so a rate that it carried can now lose packets."
when = "A switch gets about 400,000 plain VXLAN packets a second from a peer that sends them in runs from one port."
effect = "Packets wait for up to two seconds, and are lost without being counted as shed."
remedy = "Add switches, or use edge bundles or `--xdp auto`."
mechanism = "The edge"
+++

# vxlan-past-its-rate: `eighth-vxlan` no longer passes

## How it showed
[In turn with 2c715550](../runs/the-evening-with-a-shorter-tick.md), which passed three runs of three, it failed all three, and lost 0.5 to 9.3 million packets. A switch took 2,260 to 2,880 ns a packet, against 1,180 to 1,560.

## Cause
That is what [the loss of receive offload](../decisions/no-receive-offload.md#what-it-costs) was measured to cost on long runs, and it fills a switch's core at this rate. In two rounds at half the rate, on a machine that lost much time, a switch took about 1,720 ns at 2c715550, 2,340 at 2f946ca2 and 2,570 at a3530806. So most of it came before the work on speed. That may have added a tenth, which has not been traced.
The packets were probably dropped by the switches' full sockets, which was not checked.

## A fix to try
Keep the offload for runs that a peer's kernel has joined, and refuse it for what a tenant's segmentation leaves uncut, if the two can be told apart. Otherwise make each read cheaper.

## Tests
`scenarios/eighth-vxlan.toml`, on 32 idle cores.

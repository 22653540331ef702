# Changing the configuration under traffic

**The problem.** A reply's slot follows from its address's position in the pool. A switch that has not heard of an address
takes the reply for a packet to a VIP, and sends it to another slot, where it is dropped or reset. At first the
operator had to add an address as retired, watch `ferry status`, and then put it to use. Nothing stopped a second
request from doing that too early.

Options, all reasoned about and only the last built:

- *The worker passes the packet to the right slot.* The switch numbered it in the wrong slot, so order and exactly-once are lost.
- *Wait for the reachable switches*, as an operation does. A switch that is cut off from the coordinators still carries
  traffic; we promise that it does.
- *Wait for every switch in the table.* Safe, and a dead switch blocks it. So only the new addresses wait, the status names the
  switch, and `ferry forget` takes it out on the operator's word.

The same thinking found two more races. A new backend may answer from a new VXLAN peer, which a late switch drops, so
VIPs and routes wait too when a peer is added. And a flow that was opened with a new route could move to a worker that
lacks it. Gating the grant at the leader does not close that, because the source serves, and may be reconfigured, after the grant.
So the hand-over carries the version of the source's configuration, and an older destination refuses it. That is one comparison
a move, and nothing on the packet path.

A late worker still resets a connection to a VIP that it has not heard of. Dropping those in silence would hide every closed
port, so instead the API says 202 until every worker has the change, and the command waits.

**Health checks** are TCP connections from the leader's host. Checks by each worker, through the tunnel, would test the true
path, but multiply the probes by the number of workers and put a TCP client beside the packet path. The price is that
coordinators need a route to the backends, and verdicts stand still while none leads. A refusal proves that the path
works, and always counts. Silence counts only while at least half of the VIP's backends answer.

**Do the tests see it?** Without the wait for the switches, 106 of 2,000 simulator seeds in which the operator changes the
configuration fail, and `upkeep` loses 26 packets on real processes. Without the check at the hand-over, 6 of 2,000 fail. With
both, 12,000 passed. `reconfigure` (400,000 flows, two switches 800 ms late and one cut off) passed on seeds 1 to 3, with longest
pauses of 6.4, 5.6 and 7.9 ms, in a debug profile on a busy machine.

+++
status = "open"
severity = "low"
harm = "refusal"
summary = "While the tier keeps losing packets, the ports towards one server carry under half as many new UDP flows."
breaks = ["D5"]
when = "Some packet is shed or dropped in every UDP timeout, for many minutes, and new UDP flows to one server need over a third of the ports that they may have."
effect = "Some of the new flows to that server are refused: about 40% where they need half of the ports."
remedy = "End the overload, or add public addresses."
+++

# losses-use-up-ports: under endless short losses, ports were barred twice over, and all at once

Most of it is mended. [What is left](#what-is-left) cannot go without widening a wrong answer.

## How it showed
An independent test had one switch's socket overflow for an instant in every timeout. Steady UDP to one server, which needed half of its ports, was refused altogether for four timeouts, again and again.

## Cause
It was a cost of the fix of [outage-remap](outage-remap.md). Idle flows piled up until no port was free, and then all gave way at once. Each port was guarded for a stream as if the last loss had been its packet, and the losses prolonged that guard once more.

## Fix
A flow that gives way leaves the note of its stream as it was, dated by its last packet. Losses prolong that note once. So the oldest kept flows have ports that are free the moment they give way.
Flows give way a quarter of the span of their ages at a time, oldest first, until the new flow fits.

## What is left
While the losses go on, a port serves the same server again after four timeouts and the router's hold time, where it takes two timeouts without them. Less would let a stream that had lost its packets [reach the next client](endless-loss.md) sooner.
So one address then carries at most 75 new flows a second to one server, and not 160.

No system could have both. Let a switch's socket overflow for an instant in every timeout after a flow's last packet. In one run its server goes on sending, just at those instants, so the flow is live. In the other the server has stopped.
Every node sees the same in both. To give that port to another client after two timeouts, as is done without losses, passes it the first run's stream. So the port must rest for longer in the second run too, and only the length of that rest is a choice.

The first test was run again, with a timeout of 4 s. At 30% of the ports nothing was refused. At 50%, from 40% to 82% of each second's flows opened once the ports had run out, where before none did for 15 s at a time.

## Tests
- `a_flood_prolongs_the_guard_of_a_stream_only_once` in `crates/flows/tests/slot/losses.rs`, and the two after it
- Expected to fail: `a_port_serves_the_same_server_again_as_soon_under_a_flood_as_without` in `crates/flows/tests/slot/losses.rs`

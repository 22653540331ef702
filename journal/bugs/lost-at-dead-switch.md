+++
status = "mended"
+++

# lost-at-dead-switch: flows whose packets went to a dead switch ended as soon as it was back

## How it showed
In seed 10263251000071001429 at 0c27ffd5, a switch was down for 4.3 s and UDP's timeout was 4 s. The router sent it all of a server's stream. Once the switch was back, the stream's port went to another tenant, which then got the stream.
With the default timeouts that cannot happen within the router's hold time. But a DNS or NTP socket could get another port, after a switch had been down for 10 s.

## Cause
The watermark waits for a silent switch. When a new life of it spoke, the watermark caught up at once, and the flows whose packets had been lost seemed idle. [full-socket](full-socket.md) was the same for a frozen switch.

## Fix
A worker applies that bug's rule in the dead switch's place. When a new life speaks, it holds the watermark for the longest timeout that can have run out since the old one's last watermark. That counts for no longer than the router's hold time.
The gap ends when the table lists the new life. A first try ended it when the worker heard that life, and so prolonged the quarantine of a worker that had only been cut off.

That left [three more cases](forgotten-too-soon.md).

## Cost
After a switch has been down for 10 to 44 s, idle flows and quarantines last up to 11 s longer at the defaults. A quicker restart costs nothing.

## Tests
- `so_do_flows_whose_packets_were_lost_while_a_switch_was_down` in `crates/sim/tests/races/dead_switch.rs`

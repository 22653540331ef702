+++
status = "requirement"
severity = "low"
breaks = ["B6", "D52"]
when = "A switch has had SIGTERM and has stopped taking packets, and the router goes on sending to it for a whole UDP timeout. That is 10 s for DNS and NTP, and two minutes otherwise."
effect = "A flow that lost all its packets there has timed out, as it would behind a broken link, and its next packet gets another port with no error. If a server's stream was lost for over `timeouts.udp`, it can reach the port's next client."
remedy = "Have the router follow `/readyz`, as the shipped BIRD files do. Keep `FERRY_DRAIN_TIMEOUT` and `FERRY_DRAIN_QUIET` longer than it takes to react."
+++

# stopped-switch-routed: flows end if the router keeps sending to a switch that has stopped

It is not mended. The switch counts what it drops as `leaving` until it exits, and nothing else reports it.

## How it showed
In seed 10275000003080006572, where UDP's timeout is 0.6 s and a slot has 31 ports. A switch had SIGTERM at 1.1 s and took no packet from 3.1 s on, and the router sent it all of a server's stream until 12 s. The stream's port then went to another tenant, which got the next packet.

## Cause
A switch that leaves in good order holds no watermark back, since it has told the router and has waited for its traffic to go. By default it waits for 30 s, which is the router's default hold time, or until no packet has come for a second.

The [lenient hold](forgotten-too-soon.md) could follow every leave. That was not built: each restart of a switch would keep idle flows for 45 s, and the hold gives way when ports are short, as they are in this seed.

## Review
A model that wrote none of this accepted it as a requirement, since a router that follows `/readyz` within the drain timeout meets it. It had one reservation. A nearly idle switch stops after one quiet second, which does not cover a router that takes its whole 30 s, and Ferry does not report that.

## Tests
- `the_seed_in_which_the_router_sends_a_stream_to_a_stopped_switch_gives_its_port_to_no_other_tenant` in `crates/sim/tests/seeds.rs`, expected to fail

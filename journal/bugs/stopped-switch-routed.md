+++
status = "mended"
+++

# stopped-switch-routed: flows ended if the router kept sending to a switch that had stopped

## How it showed
First in seed 10275000003080006572, where a server's stream then reached another tenant. It was listed as a requirement, wrongly. An independent test showed it with the default settings and a router that
took 29 s of its 30: an idle switch exited within 3 s of SIGTERM, and 100 of 100 DNS sockets got another port with no error.

## Cause
A switch took one second with no packet to mean that the router had left it, and workers took an orderly stop to have lost nothing.

## Fix
A switch serves for the router's hold time and a margin, and tells the workers when that time ends. If `--drain-timeout` stops it sooner, they count the rest as [a loss](../decisions/idle-time.md).

## Cost
A stop takes 33 s by default, where an idle switch took one. To restart 200 switches one by one takes 110 minutes. `FERRY_DRAIN_QUIET` is gone.

## Tests
- `an_idle_switch_that_has_had_sigterm_serves_for_the_routers_hold_time` in `crates/sim/tests/races/lost_packets.rs`, as are the next two
- `one_whose_drain_is_cut_short_has_flows_kept_until_then`
- `flows_end_on_time_throughout_a_rolling_restart`
- `the_seed_in_which_the_router_sends_a_stream_to_a_stopped_switch_gives_its_port_to_no_other_tenant` in `crates/sim/tests/seeds.rs`

+++
status = "mended"
+++

# mtu-spreads: one instance's stale MTU spread to the whole tier

## How it showed
In an independent test, the next hop answered small echoes only, and one instance's route had an MTU of 1,400 for seven seconds. After that instance's restart all three had its figure, and 0 of 100 packets of 1,500 bytes with DF passed, also after `ferry roll`.

## Cause
The fix of [moved-mtu](moved-mtu.md) passed on any figure below the host's. Only an answered probe raises one.

## Fix
A worker passes on no figure from the loss of a search's first probe until a probe is answered. To require an answered probe was rejected, since it would also withhold a router's report that no probe has tried yet.

## Cost
Behind such a next hop a destination learns of a narrow link from ICMP or the route's `mtu` alone. A first probe that is lost by chance withholds the figure for a second.

## Tests
- `a_figure_is_not_passed_on_while_all_probes_are_dropped` in `crates/protocol/src/next_hop/mtu_search.rs`

+++
status = "mended"
+++

# moved-mtu: a new instance does not know the MTU that the tier has found

## How it showed
In an independent test, `ferry scale 2` followed an instance's start at once. About half of the flows lost their 2,000-byte datagrams for 3.5 s.

## Cause
A worker may get slots once each next hop has answered. Its search for the MTU starts from the host's figure, and takes five seconds.

## Fix
A move's offer carries the MTUs that the source has found to be less than its host knows of. The destination takes each, unless its own probes have confirmed more, and searches upwards from there.

Slots that a new instance inherits from a dead one come with no offer. Their new flows still wait for its own search, as those of a new tier do.

## Cost
An offer grows by about 20 bytes for each narrow next hop, and is unchanged if there is none. A destination whose own path is wider uses the lower figure until its next probes are answered. A source of format 7 sends no figures.

## Tests
- `a_new_destination_starts_from_the_mtu_that_its_source_has_found` in `crates/protocol/tests/rules/next_hops.rs`
- `another_workers_figure_does_not_lower_a_size_that_has_been_confirmed` in `crates/protocol/src/next_hop/mtu_search.rs`

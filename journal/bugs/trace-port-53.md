+++
status = "mended"
+++

# trace-port-53: `ferry trace` denied an open flow at port 53 or 123

## How it showed
An independent test traced ten open UDP flows at port 53 that were not DNS. Each trace said that the packet belonged to no open flow.

## Cause
At those ports the made-up packet is a query, which a flow of another kind refuses.

## Fix
If the flow is open, that refusal is not the answer, and the trace gives its mapping.

## Cost
None.

## Tests
- `a_trace_of_an_open_flow_at_port_53_or_123_gives_its_mapping_though_it_is_no_lookup` in `crates/flows/tests/slot/queries.rs`

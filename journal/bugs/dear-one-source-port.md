+++
status = "open"
severity = "high"
breaks = ["N23"]
harm = "security"
summary = "A scan of thousands of VIPs from one source port can overload a worker."
when = "The tier has thousands of VIPs, and an outside host sends to all of them from one port."
effect = "Other tenants' packets are shed."
remedy = "Filter that host at the router."
mechanism = "Balancing and health checks"
+++

# dear-one-source-port: a scan from one source port made each of its packets read thousands of records

## How it showed

In an independent test an outside host scanned 4,000 forwards from one port, at 30,000 packets a second. Under a fifth of a neighbour's packets passed.

## Cause

A balanced flow is indexed by its client's address and port alone, since both directions have those. So the scanner's 8,000 flows shared one chain of the index.

## Tests

None is written yet.

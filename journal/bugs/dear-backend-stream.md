+++
status = "open"
severity = "high"
breaks = ["N23"]
harm = "security"
summary = "With thousands of VIPs, one backend's datagrams to a flow that has timed out can overload a worker."
when = "The tier has thousands of VIPs, and a backend sends thousands of datagrams a second to a former client."
effect = "Other tenants' packets are shed."
remedy = "Limit that host's rate at its hypervisor."
mechanism = "Balancing and health checks"
+++

# dear-backend-stream: a backend's stray datagram cost a digest for every VIP of the tier

## How it showed

In an independent test the tier had 4,000 forwards, and one host sent 10,000 datagrams a second to a client whose flow had timed out. Of a neighbour's 3,000 timed packets, 5 passed at most.

## Cause

A slot notes for which VIP a backend's stream is, as a digest of that VIP. To renew the note it tried every VIP's digest, for each packet.

## Tests

None is written yet.

+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "refusal"
summary = "One tenant's closed UDP port can get the clients of another tenant's backend refused."
when = "Two tenants have a backend at one address and port. One is a one-way UDP service with a quarter of a worker's room, and the other's port is closed."
effect = "New clients of the first are refused as `table_full`."
remedy = "Remove the forward to the closed port, or give it `protocol = 'tcp'`."
mechanism = "Tenants"
+++

# neighbours-closed-port: one tenant's closed port refused another tenant's clients

## How it showed

In an independent test two tenants each had a backend 10.0.0.2:5000. One said "port unreachable" twice a second. The other was a one-way UDP service, and 6,945 of its 12,000 clients were refused as `table_full`, with room for 20,000.

## Cause

A worker noted a closed port by the backend's address alone. Reading found the same mistake in five more places:

- the notes of a backend's stream, and of a former backend's clients;
- the reports to the leader of former backends that still stream, and of those that still drain;
- the tables that say which VIPs share a backend.

## Tests

None is written yet.

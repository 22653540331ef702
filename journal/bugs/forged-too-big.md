+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "One tenant's ICMP error can keep a server's large UDP answers from the other tenants on its public address."
when = "Tenants share a public address and a server that forbids fragments. One tells that server that the path's MTU is small."
effect = "The server cannot send the others datagrams above that size, for ten minutes on Linux."
remedy = "Give a tenant that you do not trust an address of its own."
mechanism = "Tenants"
+++
# forged-too-big: one tenant can lower a server's path MTU for all who share its public address

## How it showed
In an independent test at 2c715550, a tenant sent one "fragmentation needed" about its own flow to a stock Linux server that forbids fragments. Another tenant then got 0 of 10 answers of 1,378 bytes, in two runs of two.
When the first had an address of its own, all arrived.

## Cause
The tier passes the error on, as it should for a narrow link inside a tenant. The server keeps one MTU for each address, for ten minutes.

## A fix to try
Refuse a tenant's figure that is below its route's MTU. That would break narrow links inside tenants, so this may be a limit of any shared address. No argument for that has been checked.

## Tests
- Expected to fail: the case `too-big:neighbour` in `tools/promises/cases/too_big.py`

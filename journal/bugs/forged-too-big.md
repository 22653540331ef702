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

## Why it may be a limit
Take two runs. In one a tenant has a narrow link, and its router sends the error. In the other the tenant forges the same error. The tier cannot tell them apart, and it has three choices:

| choice | result |
| --- | --- |
| Pass the error. | The server lowers its one MTU for the shared address, for the neighbours too. |
| Drop it. | The honest tenant's large packets vanish, against RFC 5508 REQ-5. |
| Keep the figure, and fragment that flow's packets itself. | It fragments what forbids it, against RFC 4787 REQ-13, and so misleads a server that is probing the path. |

An independent reading does not accept this as a limit. The third choice harms only the tenant that sent the error, where the first harms its neighbours, so it is a choice between two promises.
There is also a fourth, for new flows: once a tenant has sent such an error, give the others another public address towards that server.

## Tests
- Expected to fail: the case `too-big:neighbour` in `tools/promises/cases/too_big.py`

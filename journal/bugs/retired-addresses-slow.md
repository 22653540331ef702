+++
status = "open"
severity = "low"
breaks = []
harm = "lost packets"
summary = "With thousands of public addresses, many of them retired, new flows cost enough to overload a worker."
when = "The pool has thousands of addresses, and a large part of them is retired."
effect = "A worker is overloaded by a rate of new flows that it carried before, and packets are shed."
remedy = "Add instances before you retire a large part of such a pool."
mechanism = "NAT and TCP tracking"
+++
# retired-addresses-slow: a large pool with many retired addresses makes new flows expensive

## How it showed
In an independent test at 2c715550 the pool had 16,384 addresses, and half were retired. 30,000 new flows a second then overloaded one worker that had carried them before.

## Cause
When a host's paired address is retired, `Pool::paired` hashes every shared address to find another. This is from reading.

## A fix to try
Find the second address in a time that does not grow with the pool.

## Tests
None. It has been seen once or twice, at a size that no test has.

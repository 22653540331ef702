+++
status = "mended"
+++

# dear-early-reuse: one tenant's SYNs to a worn-out server overload a worker

## How it showed
In an independent test at 2c715550. A tenant had closed a connection on each of its ports towards one server, and sent 20,000 SYNs a second. The worker was overloaded, and nearly all of a heavier neighbour's packets were shed.

## Cause
Each SYN that found no free port searched three times for one to take early. That took over 60 µs, against 4 µs for a SYN to another server.

## Fix
A worker makes at most 2,000 such searches a second, which is about 4% of a core. A SYN that comes when they are used up is refused at once.

## Cost
The searches are shared, so one tenant can use them up. Another then has only the ports that have rested for the whole hold-down.

## Tests
- `a_worker_makes_only_so_many_searches_a_second` in `crates/flows/tests/slot/short_connections.rs`

+++
status = "open"
severity = "low"
breaks = ["B16"]
harm = "security"
summary = "With the NAT log on, one host can write 65 MB of it a second, and all new flows are refused once the disk is full."
when = "The NAT log is on, and a host with no `max_new_flows_per_s` opens flows as fast as it can."
effect = "The log's disk fills, and every tenant's new NAT flows are then refused."
remedy = "Make each customer a named tenant, with a `max_new_flows_per_s`."
mechanism = "The NAT log"
+++
# tenant-fills-nat-log: one host can fill the NAT log's disk, and so get everybody refused

## How it showed
In an independent test at 2c715550, one tenant's 300,000 SYNs a second wrote about 65 MB of NAT log a second, with only 1,000 ports. Nobody else was refused, since the disk did not fill in that run. The rest is from reading.

## Cause
Each new flow is a line, and the default tenant has no limit on its rate of new flows. While the disk is full, all new NAT flows are refused.

## A fix to try
Refuse the host that writes the most, and only it, once the disk is nearly full. That needs a count of new flows for each host on the path of a first packet, and the disk's free space in the worker. A default limit on every host's rate would refuse honest traffic while the disk has room.

## Tests
- Expected to fail: the case `nat-log:filled-by-one-host` in `tools/promises/cases/nat_log.py`

+++
status = "open"
severity = "medium"
breaks = ["D49"]
harm = "refusal"
summary = "Once 2,049 forwards have been removed, every failover refuses new UDP at every VIP for `port_hold_down`."
when = "Over 2,048 UDP VIPs have ever lost backends, and an instance dies."
effect = "New UDP flows to VIPs are refused in the dead instance's slots."
remedy = "Give `protocol = 'tcp'` to VIPs that need no UDP."
mechanism = "Balancing and health checks"
+++

# many-forwards-removed: once 2,049 forwards had been removed, every failover barred UDP at every VIP

## How it showed

In an independent test 2,100 forwards were removed, and later an instance died. Half of an unrelated VIP's new clients were still refused at their sixth try.

## Cause

When the table's list of former backends could not be shortened, one flag took its place, and said that any backend may have served any VIP. Nothing cleared it.

## Tests

None is written yet.

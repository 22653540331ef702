+++
status = "open"
severity = "high"
breaks = ["D70"]
harm = "ended flows"
summary = "One change that takes backends from thousands of UDP VIPs freezes every node for seconds."
when = "One change replaces or removes the backends of over 1,000 VIPs that take UDP."
effect = "All packets wait for 2 to 30 s, and slow instances may be fenced."
remedy = "Change a few hundred VIPs at a time."
mechanism = "Balancing and health checks"
+++

# former-backends-freeze: one change of backends froze every node for seconds

## How it showed

In an independent test one `ferry config --set` gave new addresses to the 8 backends of each of 2,000 VIPs. Unrelated packets waited 5 s. With 4,096 VIPs they waited 16 to 19 s, two instances were fenced, and about 10,000 unrelated connections were reset.

## Cause

The table keeps 2,048 entries for backends that have left a UDP VIP. Beyond that it counted all entries, merged the largest group, and began again. That is quadratic, and every coordinator and packet thread did it.

## Tests

None is written yet.

+++
status = "open"
severity = "low"
breaks = ["D28"]
harm = "delay"
summary = "Two floods at once, or one that is spread over several addresses, delay everybody's packets by up to 250 ms."
when = "A worker is overloaded by two floods, by one at several addresses, or by one with under three quarters of the packets."
effect = "Other tenants' packets wait behind the flood's, as in any overload."
remedy = "Limit floods upstream, or scale out."
mechanism = "Overload and floods"
+++
# two-floods: a link keeps only one flood from delaying the other packets

## How it showed
It was [known when the queue for floods was designed](../decisions/floods.md).

## Cause
A link has one such queue, for the one address or tenant that has three quarters of its packets. Other floods are shed first, but what is left of them waits with everybody's packets.

## Tests
None has been written yet.

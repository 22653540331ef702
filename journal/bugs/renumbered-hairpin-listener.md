+++
status = "mended"
+++

# renumbered-hairpin-listener: a tenant that listened to a VIP under another port was not told of a death

## How it showed
By reading, while [hairpin-listener](hairpin-listener.md) was mended, and then in a test of the slots alone.

## Cause
The backend sends to a port below 1536 of the pool's address, which stands for the NAT's real port. Only the dead owner knew which that was, so its successor could not address an error to it.

## Fix
The real port hashes to the same slot. So the successor sends an error to every such port of that address which has no flow to the VIP here. The NAT passes it on if it has a flow.
If the NAT's slot has died too, it notes the orphan and holds down no port, or an endless stream would bar them all. The error has a code of its own for that.

To refuse such flows, and never renumber them, would have refused honest tenants with no fault at all.

## Cost
While such an orphan lives, its slot sends 64,000 errors divided by the number of slots for each of the backend's VIPs, four times in a timeout. A worker makes twenty such searches a second at most, so beside a forger a stream may have to send more than once.

## Tests
- `even_if_its_backend_was_shown_another_port` in `crates/flows/tests/slot/listeners.rs`, and the one after it

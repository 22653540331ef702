+++
status = "mended"
+++

# renumbered-listener: a listener whose backend was shown another port was never told of a death

## How it showed
In an independent test, clients asked one VIP, and from the same port listened to another with the same backend. After a crash, all 100 reached it from a different port with no error.

## Cause
The orphan was noted under the port that the backend saw, and looked for under the client's own.

## Fix
A backend's orphan is noted by its port only if the table shows that this backend has had one VIP, and the client is not in the pool. Any other is noted by the client's host.

## Cost
While such a stream lasts, that host's other new UDP flows to VIPs in the same slot are refused once.

## Tests
- `so_is_one_whose_backend_was_shown_another_port` in `crates/flows/tests/slot/listeners.rs`

The simulator has one VIP, so it cannot draw this.

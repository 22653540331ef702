+++
status = "mended"
+++

# hairpin-waits: a hairpinned flow timed out while its packets waited for another worker

## How it showed
In an independent test, tenants listened to one of the tier's own VIPs, and one instance was cut off from the switches for 18 s. With a timeout of 20 s, 40 of 200 got another port with no error. None did with an outside server.

## Cause
Such a packet passes two workers. Each went by the waits and drops on its own links only.

## Fix
A drop, or a wait of over half a second, on any link counts as a loss for the flows whose far end is one of the tier's own addresses, and prolongs a successor's quarantine for them. Other flows do not wait for another worker's trouble.

## Cost
While any worker is overloaded or out of reach, idle hairpinned flows are kept. They give way when their ports or room are needed.

## Tests
- `a_flow_that_passes_two_workers_is_kept_for_what_the_other_may_have_lost` in `crates/flows/tests/slot/losses.rs`
- `a_successor_refuses_such_a_flow_for_a_timeout_after_that_and_no_other` in `crates/flows/tests/slot/losses.rs`
- `a_wait_on_another_workers_link_counts_as_a_loss_elsewhere` in `crates/protocol/src/age/watermark.rs`

+++
status = "mended"
+++

# status-misses-absence: the status overlooked what was not there

## How it showed
A VIP whose backends were all drained or removed left the status green. For a spare that had been killed it advised `ferry fill`, which answered that there was no such instance.

## Cause
Both rules looked only at what was listed: the serving backends, and the back-off of an instance that was assumed to run.

## Fix
A VIP is down unless some backend is in service and healthy, as the alert `FerryVipDown` already had it. An instance that has failed and is not back is named with the advice to start it.
For a spare that is critical for an hour, and then a warning, since its host may have gone for good.

## Tests
- `a_vip_with_no_backend_in_service_is_down` in `crates/sim/tests/races/tenants.rs`
- `a_dead_spare_is_to_be_started_and_only_a_running_one_to_be_filled` in `crates/sim/tests/races/tenants.rs`

+++
status = "mended"
+++

# one-blind-checker: one instance could take a backend out for all, or keep it out

## How it showed
In an independent test an instance of four workers could not reach a backend, which then flapped for the whole tier. A reading of the code added that with two instances, one of them cut off, a backend that had recovered never came back.

## Cause
Checks went round the workers, so one instance made several in a row. And any failure reset the count of passes.

## Fix
Checks go round the instances. Timeouts no longer separate two passes, unless they are enough to take the backend out. A reset or a bad status still does.

## Cost
A backend that is down, and then answers every second or third check, comes back. One that was up would not have been taken out for that either. Three instances in a row that cannot reach a backend still take it out.

## Tests
- `an_instance_that_cannot_reach_a_backend_does_not_take_it_out` in `crates/protocol/src/coordinator/leader/vips.rs`
- `nor_does_it_keep_one_out_that_has_recovered` in `crates/protocol/src/coordinator/leader/vips.rs`

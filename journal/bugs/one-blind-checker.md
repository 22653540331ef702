+++
status = "open"
severity = "low"
breaks = ["D17"]
harm = "refusal"
summary = "A backend that has recovered stays down while one of two instances cannot reach it."
when = "A backend has been down, and no two instances in a row can reach it."
effect = "It gets no new connections, even from the instances that do reach it."
remedy = "Mend that instance's network, or drain it."
+++

# one-blind-checker: one instance can keep a backend out for all

## How it showed
In an independent test an instance of four workers could not reach a backend, which then flapped for the whole tier. A reading of the code added that with two instances, one of them cut off, a backend that has recovered never comes back.

## Cause
Checks went round the workers, so one instance made several in a row. And any failure resets the count of passes.

## Fix
The flapping is mended: checks go round the instances. The other half is not, and it now holds however many workers an instance has. Two passes could count as in a row if only timeouts at other instances lie between them.

## Tests
- `an_instance_that_cannot_reach_a_backend_does_not_take_it_out` in `crates/protocol/src/coordinator/leader/vips.rs`
- `nor_does_it_keep_one_out_that_has_recovered` in `crates/protocol/src/coordinator/leader/vips.rs`, expected to fail

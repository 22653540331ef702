+++
status = "mended"
mechanism = "Commands, the API and upkeep"
+++
# fenced-exit-bill: an instance that is fenced while it leaves exits without its counts

## How it showed
An independent test gave an instance SIGTERM while the log was lost, and then restored the log. 10,000 packets had left, and 1,000 were billed. The same happened to an instance that got SIGTERM while it was paused and fenced.

## Cause
The counts of a life that has ended are handed in by the next life. A worker that had been asked to exit began none.

## Fix
If packets have left that the log may lack, the worker joins once more, as a spare that is leaving. It hands in its counts, and exits.

## Cost
Such an instance exits up to ten seconds later if no leader lets it join.

## Tests
- `so_does_one_that_has_had_sigterm_meanwhile_before_it_exits` in `crates/sim/tests/races/accounts.rs`

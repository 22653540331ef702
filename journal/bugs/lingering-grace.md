+++
status = "mended"
mechanism = "Overload and floods"
+++

# lingering-grace: an overload soon after a long fault queued for too long

## How it showed
The simulator found it, in seed 1000001900000694. One switch's packets took up to 315 ms, while the other's took 40.

## Cause
A switch adds the time that a fault has cost to its deadlines, as grace. Once the backlog has gone, the surplus goes at once if the queue empties, and otherwise fades over 200 ms. Here the backlog was 1.3 s old, and an overload followed it closely, so too much grace was left when that began.

## Fix
A link keeps at most 200 ms of grace beyond what the age of its oldest packet calls for. That fades as before. To apply this limit only once that packet was under 50 ms old did not mend the seed.

## Cost
An overload that closely follows a long fault is shed sooner.

## Tests
- `every_overloads_queue_is_short` in `crates/sim/tests/seeds.rs`

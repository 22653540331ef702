+++
status = "open"
severity = "high"
breaks = ["D57"]
when = "Another instance is cut off for a moment during a drain or a fill."
effect = "The operation says `complete`, though too few instances serve."
remedy = "Check `ferry status`, and run `ferry scale`."
+++

# short-operation: a drain, a fill or a roll ends well with too few instances serving

Part of it is mended. 

## How it showed
With processes stopped at random for up to 1.5 s, `ferry roll` of five instances said "5 of 5" and exited with 0 with four serving, in 7 runs of 20. The tier stayed so.

## Cause
Every plan empties an instance that is cut off, as it should. Only a scale then waits for its number: a drain or a fill is `complete` with any number from one up (`least_instances`), though its `instances` says more.
The instance comes back as a spare. The roll filled only the one that it had replaced, so it never made up the loss, and did not look at the size again.

## Fix
If the tier is still short after a step's fill, the roll waits until enough instances are ready, and scales to the size that it began with. If it cannot, it stops and says so, and `--resume` tries again.
If an operator or the autoscaler has asked for fewer since the roll began, it scales no further than the last such size. It counts no cordoned instance as ready.

The leader is unchanged, and no fix was tried there. It could hold a drain or a fill to its `instances`, as it does a scale. But a drain must still end when a second instance has died, so that needs a rule for how long to wait, and for what to say then.

## Cost
No format changes, and no change to a node. A roll no longer goes on while the tier is short. If an instance is gone for good and there is no spare, it waits for `--join-within` and fails. A new `ferry roll` takes the smaller size.

## Tests
- `a_roll_ends_with_as_many_serving_as_it_began_with` in `crates/ferry/tests/commands/upkeep.rs`
- `a_roll_that_cannot_get_back_to_its_size_says_so` in `crates/ferry/tests/commands/upkeep.rs`
- `a_roll_does_not_scale_onto_an_instance_that_an_operator_has_drained_meanwhile` in `crates/ferry/tests/commands/upkeep.rs`
- `a_roll_does_not_wait_for_an_instance_that_the_autoscaler_has_given_up` in `crates/ferry/tests/commands/upkeep.rs`
- `a_drain_is_not_complete_with_a_second_instance_emptied` in `crates/sim/tests/races/readiness.rs`, expected to fail
- `a_fill_is_not_complete_with_another_instance_emptied` in `crates/sim/tests/races/readiness.rs`, expected to fail

The first two fail without the fix. They empty the second instance by a crash, and the last two show that a short cut does the same.

With the fix as it was before the review, in 20 more runs with processes stopped at random, 17 rolls ended with five serving, 7 of them by way of a scale, and none ended well with fewer.
Three stopped and said why: two at an instance that was unreachable before a drain, as five of the first 20 had, and one because its scale was refused, an instance being cut off just then.

## Known issue
A drain or a fill also empties any instance that is cut off just then, even for a moment, and says `complete` though fewer instances serve than it named. No connection is harmed, but without the autoscaler the tier stays that size. `ferry roll` makes up for it. After `ferry drain` or `ferry fill`, check `ferry status`, and run `ferry scale` if the tier is short.

## Review
A review found that the scale overruled others, in two ways. Both are mended, and the third and fourth tests failed before.
- It filled an instance that an operator had drained during the roll. The first two tests asked for just that, since a drain stood in for the cut, so they now use a crash.
- If the autoscaler had shrunk the tier, and an empty instance was then stopped, the roll waited for `--join-within` and failed.

The rest was only read. Every wait of the roll's own has a deadline. It looks at the size again as it waits, so an operator's smaller `ferry scale` ends the wait. The lab rolls by the same code.
As before, the roll still fills each instance that it has replaced while the tier is under its first size, whatever was asked for meanwhile. And a `--resume` while the roll's own scale still runs can stop with "operation N is running", and must be run again.

A second reader checked the change from a drain to a crash. The two tests demand what they did: three serving, and the same error. But they no longer asserted that the fill alone would fall short, so the first now checks that the roll ended with a scale.

## The conditions in full
A drain or a fill also empties any instance that is cut off just then, even for a moment, and says `complete` though fewer instances serve than it named. No connection is harmed, but without the autoscaler the tier stays that size. `ferry roll` makes up for it. After `ferry drain` or `ferry fill`, check `ferry status`, and run `ferry scale` if the tier is short.

+++
status = "open"
severity = "medium"
breaks = ["D56", "D65"]
harm = "outage"
summary = "A leader that is cut off from the instances alone stays in office, and no slot can move."
when = "The leader loses its path to the instances, and still reaches the switches and the log."
effect = "Scales are refused. An instance that gets SIGTERM gives up no slot, so its connections end when it is killed."
remedy = "Restart that coordinator."
+++

# blind-leader: a leader that hears no instance stays in office

## How it showed
An independent test cut the leader off from the instances alone. Nobody took over in 300 s, though both followers reached everything.

## Cause
A leader gives way only if it misses the switches.

## A fix
The log's head could also say that the leader misses most instances, so that a follower which hears them and the switches takes over. It needs a field of its own: if every coordinator misses the instances, a deaf leader must still give way. It has not been tested.

## Tests
- Expected to fail: `a_leader_that_hears_no_instance_gives_way_to_a_follower_that_does` in `crates/sim/tests/races/outages.rs`

+++
status = "open"
severity = "medium"
breaks = ["B8"]
harm = "lost packets"
summary = "Under overload and faults, a switch sometimes drops a packet that it should have kept or shed, or holds it too long."
when = "Workers are overloaded while slots move. About one simulated run in some hundreds shows it."
effect = "A packet is dropped for want of room, is shed though its worker was not overloaded, or takes over 250 ms."
remedy = "Grow the tier before it is overloaded."
+++

# overload-by-chance: the seeds that overload workers pass by the luck of their timing

## How it showed
At ffd0cd19 and after, a simulated move took 10 or 20 µs longer. Seeds 1900000259, 1000001900000013 and 1000001900000237 then failed, each in one of those three ways. Their transcripts are those of ad4df48b up to that difference.
With [a random stream for each link](../decisions/redrawn-seeds.md), other seeds fail alike on the code of ad4df48b.

## Cause
Not traced. `cargo run --bin simulate replay SEED` at c039e90d shows each.

## Fix
None yet. Until there is one, any change to a message's size or to a timer can fail the samples of these seeds.

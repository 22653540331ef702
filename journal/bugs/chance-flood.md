+++
status = "mended"
+++

# chance-flood: a link that just fitted its window was taken for a flood by chance

## How it showed
A race began to fail when an unrelated change moved its timing. While a worker cleared one switch's backlog, a healthy switch's packets waited 79 ms, and not 17. Two of twelve lengths of the cut did the same.

## Cause
The backlog leaves the healthy link only its even share, which its traffic about fills. Two thirds of that traffic is for one VIP. A flood began once some 24 packets had come at half as much again as the window carries,
and so few do that by chance. The link then kept to a tenth of its window.

## Fix
The count must exceed that rate by one and a half times its own root. One that exceeds it by less goes on counting. None of 31 lengths of the cut then showed the delay.

## Cost
A flood that is only just over that rate gets its queue after up to 256 packets, and not 24.

## Tests
- `a_larger_backlog_delays_no_packet_of_another_switch_by_over_50_ms_on_rings` in `crates/sim/tests/races/backlogs.rs`

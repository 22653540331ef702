# ring-spill: one stall leaves a busy worker on datagrams, and shedding for good

**Open.**

## Known issue

A nearly full worker that stalls once may shed until its traffic falls.

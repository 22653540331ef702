# many-switches: an overload delays packets by over 250 ms

**Open.**

## Known issue

With 200 switches, or after a step to four times what a worker carries, packets wait up to 500 ms.

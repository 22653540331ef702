+++
status = "mended"
+++

# reused-link: a redirect leaves a link that hangs at its first lost datagram

## How it showed

A switch was cut off from the coordinators while new instances took slots under overload. Long afterwards one short loss stalled its link to one of them, and a minute later it still kept 197,736 bytes.

## Cause

The switch gave away the link of any worker that its table lacked, even one that was only too new for it. That worker's next link began its marks at zero, and the worker did not, so no mark was taken and nothing was sent again.

## Fix

A link is reused only if the table shows its worker to be fenced.

## Cost

A switch that is cut off keeps a link for each life that redirects it meanwhile (reasoned).

## Tests

- `a_link_that_a_redirect_made_is_not_given_away_while_its_worker_lives` in `crates/sim/tests/races/overload.rs`
- `a_worker_that_the_table_does_not_list_yet_keeps_its_link` in `crates/protocol/tests/rules/store.rs`

The race is the first reproduction, and passes. It was never shown on real processes.

## Review

Only read, and its tests run. Nothing was found.

+++
status = "mended"
+++

# shed-checks: an overload took healthy backends out

## How it showed
In an independent test four backends streamed to their clients at about twice the workers' capacity, and answered every check. Within 26 s each was listed as down. All 100 clients of a `client-ip` VIP got another backend, and up to 103 handshakes were reset.

## Cause
The answer to a check is an ordinary packet of the backend, which was the heaviest sender, so it was shed. A timeout was excused only if some packet had waited for half a second, and shedding prevents just that.

## Fix
A check that times out while packets for its worker may have been lost is made again, and only its thirtieth attempt counts as a failure. The leader hands out a new check in each interval meanwhile, and any pass ends the run of failures.
So a backend goes down only if about 140 attempts in a row have had no answer, and its clients then have had none either.

To excuse every such timeout would be simpler, but would keep a dead backend in use for as long as somebody flooded the tier.

## Cost
While packets are being lost, a backend that is silent is taken out after about 33 intervals and not 3. One that answers with a reset or a bad status goes as soon as before.

## Tests
- `a_check_whose_answer_may_have_been_shed_is_made_again_but_not_for_ever` in `crates/protocol/tests/rules/health.rs`

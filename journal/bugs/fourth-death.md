+++
status = "open"
severity = "medium"
harm = "refusal"
summary = "After a restore, or a slot's fourth failover, its new UDP and pings are refused for minutes, or until an operator acts."
breaks = ["B16", "D49"]
when = "The log is restored, or a slot has four failovers within `port_hold_down`. Older failovers count too, if the successor started within that time and the slot had a failover shortly before it did. So does any whose instance has not come back or been forgotten."
effect = "The slot translates no query or ping for up to `port_hold_down`, even for a client that tries again, and no other UDP for two timeouts. If the first of the four instances has not come back, that lasts until it is forgotten."
remedy = "Run `ferry forget --instance` for each instance that is surely gone. Then wait, or lower `timeouts.port_hold_down`."
+++

# fourth-death: after a restore, or a slot's fourth failover in two minutes, DNS and pings are refused for two minutes

## How it showed

By a reading of the documents. An independent test, called young-successor, showed the case of older failovers: DNS was refused for 117 s.

## Cause

There are four orders of ports, and the fourth successor must wait until the first owner's hold-downs have ended. A worker dates the failovers that it did not see by when it joined.

## Fix

From format 8 the leader logs when a failover is older than the hold-down, and a worker that joins after that does not count it or any before it. That costs one record for each failover.

The rest needs more orders, which leaves each fewer ports. After a restore nothing says which order the last owner had.

## Tests

- `nor_do_they_if_the_successor_has_only_just_heard_of_them` in `crates/protocol/tests/rules/successors.rs`
- Expected to fail: `a_fourth_successor_takes_queries_after_their_timeout` in `crates/flows/tests/slot/limits.rs`

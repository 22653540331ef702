+++
status = "open"
severity = "low"
breaks = ["B7", "P34", "P36"]
harm = "wrong answer"
summary = "If a paused machine is resumed minutes after its failover, the answers to its last UDP requests can pass in other flows, in a few cases."
when = "A machine is paused as it sends, and resumed over two minutes after its failover. Its requests were for a backend that has two VIPs or a client behind the NAT, and no other port could be shown to that backend. Or the log has lost all word of that machine."
effect = "The answers to those few requests pass in another VIP's name, or reach another client."
remedy = "Kill a paused machine instead of resuming it."
+++

# woken-answer: the answer to a woken owner's request can still pass for another flow's

That a paused machine sends what it had in hand is [a limit](woken-owner.md). This is what is left of the harm that it can do, after [woken-two-vips](woken-two-vips.md) and [woken-lost-log](woken-lost-log.md).

## Cause
A backend's answer names only the backend and a port of the client. The successor keeps the client's own port in these cases:

- The client came through the NAT. Only 512 ports of a public address can stand for another, so most slots have none. Such a client is given a backend with one VIP if its VIP has any, and is at risk only otherwise.
- No other port of the client's hashes to the slot, or the worker has spent its time for such searches. With 4,096 slots that is beyond about 500 new flows a second.

A lookup then passes only answers with its own identifiers. The port that is shown instead may also be one that the same host really used in a stale request. And a restored tier does not know which VIPs a backend had left in the lost log.

And no list has an owner that was fenced in format 8, that an old copy of the log lacks, or that began after the backup of a log which no node survived. A tier that is founded anew, or restored in format 9, lists none.

## Why it is open
Each could be closed by refusing until an operator has vouched for the failed machine. That would refuse honest traffic after every lost host, for the sake of a machine that is paused inside a system call and resumed minutes later.

## Tests
- `such_a_client_gets_a_backend_that_has_one_vip_if_there_is_one` in `crates/flows/tests/slot/woken_owners.rs`
- Expected to fail: `nor_does_it_if_the_client_came_through_the_nat` in `crates/flows/tests/slot/woken_owners.rs`

+++
status = "mended"
+++
# Forged packets in a resolver's name let finished lookups fill the pool

Found by running an existing test with payloads that are not DNS.

## How it showed

In one slot, each of 70,000 lookups got its answer and then one more packet from its resolver's address, which was not DNS. New TCP connections were then refused as `ports_full`.

## Cause

Since the fix of [not-dns](not-dns.md), such a packet makes a lookup ordinary UDP, which lasts two minutes. A flow counted as a [listener](forged-strays.md) only once its client had been silent for its timeout, which had just grown. So the quarter of the ports that is kept from listeners was not kept from these.

## Fix

A lookup is a listener as soon as a packet of its server's gives it the longer life. Its client's next packet ends that, as for any listener.

## Cost

In a slot that is three quarters full, a server that streams after many real lookups gets no new UDP flows, up to two minutes sooner than before.

## Tests

`so_do_forged_answers_that_are_not_dns_or_have_another_identifier` in `crates/flows/tests/slot/streams.rs`

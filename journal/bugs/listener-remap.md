+++
status = "mended"
+++

# listener-remap: a UDP flow that only its server keeps busy is cut, and then remapped

## How it showed
With no fault, 100 servers sent once a second. Their streams stopped after two minutes, and each client's next packet left from a new port. No client was told.

## Cause
Only a client's packets renewed a UDP flow. That was [chosen](../decisions/orphans.md) so that an heir's quarantine could end.

## Fix
Either end renews it. After a death, an heir that sees a server send to no flow refuses whatever could be that flow, until the server has been silent for a timeout: see [crowded-stream](crowded-stream.md).

UDP to ports 53 and 123, and echoes, were left out at first. They now follow the same rules, each by its own timeout.

## Cost
A server can keep its flow's port for ever, as a client can, and so can [a forger](forged-strays.md). After a death, a server that goes on sending [may stay barred](endless-orphan.md) in the dead owner's slots.
A resolver's address is known to all, so it is the likeliest to be forged. A late answer during a quarantine keeps the slot from that resolver for 5 s more, and a forger who sends one every few seconds for as long as he does.

## Tests
- `a_flow_that_only_its_server_keeps_busy_keeps_its_port`, `one_that_only_its_backend_keeps_busy_keeps_its_backend` and
  `after_a_death_the_client_of_such_a_flow_is_refused_until_its_server_has_been_silent_for_a_timeout` in `crates/flows/tests/slot/orphans.rs`.
- `a_flow_that_only_its_server_keeps_busy_keeps_its_port_though_that_server_is_on_port_53` and
  `after_a_death_the_client_of_a_busy_query_or_echo_is_refused_until_its_server_has_been_silent_for_its_timeout` in `crates/flows/tests/slot/orphans.rs`.
- `an_echo_reply_renews_its_flow_too` in `crates/flows/tests/slot/timeouts.rs`.

On the shipped program, with a timeout of 4 s, 200 flows got every packet of their servers for 7 s, and no mapping changed. At the default timeout all 12,500 packets arrived, and none of 100 flows changed.
`listener:dns` and `listener:ntp` hold too.

## Review
The fix brought two bugs. A forger could use up the pool, which is now [bounded](forged-strays.md), and a tunnel may [never come back](endless-orphan.md) after a death. Both only refuse, so the fix stays.
The fix for ports 53 and 123 and for echoes was read, and no remap was found. It lets a forger [bar a resolver cheaply](forged-strays.md) after a death, which now has its test.
The three old tests of timeouts asserted the old rule. The one that had a resolver forged lives on as that test.

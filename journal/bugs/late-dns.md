+++
status = "mended"
+++

# late-dns: after a death, late DNS answers reach other tenants

## How it showed
56,000 queries on one address, a kill, and 16,000 more: 1,869 of 4,000 late answers reached another tenant. After two deaths, 16,000 and 16,000 were enough.

## Cause
An heir takes DNS after 5 s of a hold-down of 120, and the order in which it hands out ports was only a preference.

## Fix
For queries and echoes it is a rule. No owner gives them the first eighth of another order, and for a hold-down an heir gives them only its own first eighth. There are four orders, so a fourth heir refuses them
until the first owner has been dead for a hold-down. Each worker dates deaths by its own clock, and a restore counts as a death in all four orders.

Ordinary UDP needs no such rule while its quarantine lasts as long as the hold-down. While `timeouts.udp` is shorter, the rule holds for it too.
The ports that were handed out before a change to such settings did not follow it. So a hold-down that is raised counts in the table as the longest UDP timeout, and heirs refuse UDP for that long.
It falls again, as a lowered timeout does, once no slot has a flow or a hold-down on a port that an heir would take early.

## Cost
By arithmetic: about 330 queries a second for each public address and resolver, where it was 500, and 65 in an heir's slots for two minutes. No translated query or ping for up to two minutes after a restore, after a slot's
fourth death in that time, or if a slot that has ever had four goes to a worker that joined in that time. The slot's state has two new fields.
All of that holds for other translated UDP too, while `timeouts.udp` is under `port_hold_down`. Just after the hold-down has been raised, an heir refuses UDP for the whole of it.

## Tests
- `a_late_answer_reaches_no_other_tenant_however_many_ports_the_dead_owner_had_used`, `four_owners_in_a_row_share_no_port_towards_a_resolver_though_their_slots_are_full` and
  `a_fourth_successor_translates_no_query_and_no_echo_until_the_first_owners_hold_downs_are_over` in `crates/flows/tests/slot/late_answers.rs`.
- `the_fourth_successor_within_a_hold_down_refuses_queries` and `the_first_owner_after_a_restore_takes_every_order_of_ports_to_be_in_use` in `crates/protocol/tests/rules/successors.rs`.
- `nor_does_a_late_answer_to_other_udp_whose_timeout_is_set_below_the_hold_down` in `crates/flows/tests/slot/late_answers.rs`.
- `nor_if_the_hold_down_has_only_just_been_raised_above_that_timeout` and `successors_must_wait_so_long_until_the_older_flows_and_their_hold_downs_have_ended` in `crates/flows/tests/slot/late_answers.rs`.

On the shipped program, of 50,000 queries before a kill and 50,000 after it, 40,000 and 4,000 were taken, and no late answer reached another client. Nor did any in the first two reproductions.

## Review
The review extended the rule to a short `timeouts.udp`. The simulator's checker had to follow it: after a restore or a slot's fourth death, it lets translated UDP be refused for a hold-down.
For the same reason the tests of a lost log, which shorten `timeouts.udp`, now shorten `port_hold_down` with it.
A second review found both changes forced, though the checker grants the whole hold-down even if the earlier deaths are old. On the shipped program, with a timeout of 6 s, none of 40,000 late answers went astray (`late-dns:brief-udp`).
That a move after the quarantine prolongs only the checker's wait for ports was checked by reading, by someone who had not written it. That wait ends when it did, and every other ends no later, so it only takes an excuse away.
The fix for a hold-down that is raised was read, also against a `timeouts.udp` that is lowered, and no gap was found. It has not been run on the shipped program.

# Review of the changes to existing tests since 1f2b04bf

A reader who wrote none of these changes compared them with their old forms. Nothing was run, so what is said of an old form's fate is inferred.
No test that passed is now marked as expected to fail. No scenario, seed number, audit or judge of the lab has changed.

## Looser or doubtful

| test or checker | change | verdict and reason |
| --- | --- | --- |
| The seeds with `Wider::Queries`, and their checker | Their flows to port 53 are `Class::AtDnsPort`, which a successor may refuse for the longer of `udp` and `dns_ntp`, where it was `dns_ntp`. | **Looser.** The longer refusal is right for those packets, and they must also live longer. But no seed now sends anything that the tier takes for a lookup, so its short timeout, early reuse of ports and early admission meet no random faults. With real DNS, seeds 10300000000000000063 and 10300000000000000184 failed, and neither is kept as a test. To be as strict: run the same sample a second time with `Class::Query`, and mark just those two seeds for dns-socket-remapped, each held to its one broken promise. |
| `after_a_death_the_client_of_a_busy_query_or_echo_is_refused_...` | The resolver's row expects `udp` in place of `dns_ntp`. | **Looser.** The row is right for other UDP, but the exact end of the refusal of a lookup through NAT has lost its row. To be as strict: add the old row again, with `udp()` at both ends and `dns_ntp`. |
| `a_route_cannot_lose_hosts_and_migrate_at_once_...` | It asked the leader and expected a refusal. It now reads the warning of `check_harmless`. | **Looser.** The refusal "make that two changes" is still in the code, and no test names it. To be as strict: keep the old body on a tier of format 7. In format 8, send the change through the leader and check that the removals are the announced ones, with and without `speaks_for`. |
| The fuzzers' founding record, in `fuzz/src/tier.rs` | It has `format: None`. | **Looser.** Their tier had the newest format, and now starts in format 7, so what only format 8 does is reached only after a finalization. To be as strict: found it with `Some(VERSION)`, and best keep a seed of format 7 too. |
| `TOO_LARGE_TO_TEST` | It also gains deposed-leaders, flood-harms-open-flows, lapsed-lease, long-overload, lost-at-vip, rescue-regression and shed-after-cut. | **Looser.** These are seven new excuses from the rule that every open bug has a marked test, though none of them had one before. lapsed-lease and lost-at-vip are not large but untraced, and the command of long-overload has never been run. To be as strict: a marked test for each. Until then the rule is not met for them. |
| `udp()` in the tests of a slot | At ports 53 and 123 it sends a DNS message, always with identifier 1. | Justified where a test means DNS. **Looser** for `a_flow_that_only_its_server_keeps_busy_keeps_its_port_though_that_server_is_on_port_53`, `so_do_forged_answers_of_resolvers`, `dns_has_its_own_timeout_...`, and the tests at port 53 in `late_answers.rs`, `hold_down.rs` and `shares.rs`: their old packets now take another path, which they no longer try. To be as strict: run them with `other_udp()` too, keeping every assertion on wrong deliveries and on other hosts' shares. Port 123 should get an NTP message. |

## As strict, or justified

| test or checker | change | verdict and reason |
| --- | --- | --- |
| The marked tests of replaced-member-votes, same-mac, second-answer and slow-copy | They must pass. | Stricter. |
| The four marked seeds | They bound how many packets are late or shed, and the delay. | Stricter. The checker only counts, and has no new excuse. |
| The API's crowded handshake | The client starts after the crowd. The flood is unmarked. | As strict. The server sees the same order, and what is still open has a new marked test. |
| A tenant's route with the same MAC at another next hop; `nor_does_one_whose_route_changes` | Flows end unless `speaks_for` lists them. | Justified. The old row was same-mac itself. An honest migration with `--force` alone now ends its flows, a cost that the design allows and the journal records. |
| The row of echoes at port 53; `resolver_steady`; the queries of `successors.rs`, `queries.rs`, `ending.rs` and the scripted races | Echoes may be refused above the old rate. The others send real DNS. | Justified. The old forms took any UDP for DNS. No late answer may pass, real lookups keep their rate, and the cost is recorded. |
| A switch that has missed a forward's removal | The old assertions run in format 7, and a new one in format 8. | As strict. |
| A tenant whose hosts get another gateway | The change is spread first. | Justified. The old assertions stay, and the old gateway must serve until then. |
| The default tenant's range after a restore | One marked test became a passing one, and a marked one for a restore with no survivor. | Justified. The older tests of `Preceded` now cover only the replay of format 7. |
| Three races of successors, and `it_waits_for_an_operation_that_is_not_its_own` | More spares are drained or cut off. | Justified. Their scenes relied on the old choice of spare. Waits and assertions are the same. |
| Two tests of the egress, and the thread that wakes with no lease | The kernel's notice sets off the guard. The path is used once first. | As strict. Load and limits are the same, and the egress no longer asks about silence. |
| A revocation while an instance is down; an oversized write | The refusal must change no file. The write must give `TooLarge`. | Justified. The old forms asserted the bugs. |
| `7.golden`, and `RELEASED` | The samples were written again before any type changed, and format 7 counts as released. | Stricter from now on. |
| The largest table, the HTTP check's rows, `tools/promises`, the mutants, the lab's kept logs, and literals with new fields | They gain cases or follow the code. | As strict, or stricter. |

## Since that review

Two of the three samples of `Wider::Queries` also run with real lookups, where 10300000000000000063 is marked for [dns-socket-remapped](../bugs/dns-socket-remapped.md). The fuzzers start in format 8, and eight tests of a slot also run with other UDP.
The refusal in format 7 [is back](../bugs/checked-by-later-format.md). The row of `orphans.rs` and four tests with other UDP failed when they were put back, and are [still missing](first-fixes-of-format-8.md#leads-that-have-no-file-yet). So is the third sample.

A new marked race shows what is left of [unheard-destination](../bugs/unheard-destination.md). `TOO_LARGE_TO_TEST` also has matrix-sample, and [arp-probe-lost](../bugs/arp-probe-lost.md), whose new marked test was taken out after it failed in an unexpected way. These changes have had no second reader.

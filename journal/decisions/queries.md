# Answers are matched to queries by their identifiers

## The problem

One public address must carry 1,000 lookups a second to one resolver, and no answer may reach the wrong client. Queries may use 40,000 of its ports, so a port comes round
in 40 s, and the hold-down is 120 s. To cut the hold-down short let [a late second answer](../bugs/second-answer.md) reach another tenant. And DNS on any port but 53 kept its
port for four minutes, which is 250 lookups a second.

## Options

Only the last was built. The others were turned down by reasoning.

| option | verdict |
| --- | --- |
| Refuse above 330 a second, as format 6 did. | Right, but a third of the lookups fail in the first minute. |
| Let a host reuse only its own ports. | A thousand hosts have about one port each in a slot, so they would still be refused. |
| The new flow passes only its own identifiers. | One late answer in 65,536 still passes, and a flow with many queries outstanding has no room for them. |
| End all UDP early after one exchange, as Linux does. | A SIP phone that registers once would lose its mapping, against RFC 4787 REQ-5 and the released meaning of `timeouts.udp`. |
| **Hold the old identifiers down with the port, and filter the new flow by both lists.** | Chosen. |

The identifier is DNS's own, a hash of NTP's timestamp, or else a hash of all the data. A port is reused early only if every answer repeated one. A record keeps three identifiers
in bytes that only TCP used, so it has not grown.

The same parser tells DNS at other ports. Such a flow is ordinary UDP until matching answers prove otherwise, and again from its first other packet. The fast path now tests one
field of the record where it compared two port numbers.

## Costs, by arithmetic

- An ended lookup leaves 9 bytes more for each identifier, for the hold-down. Echoes leave 36, since the slot also notes who asked.
- On a reused port, a second query has an old identifier once in some 20,000 times, and its answer is dropped. Format 6 would have refused that lookup.
- Echoes have a hash of 16 bits. So once in 65,536 times a host's late copy can reach a later socket of the same host, but never another host.
- Other protocols that ask once, such as STUN, keep `timeouts.udp`. STUN's mapping is meant to stay.

## Review

A review found that a host could follow itself on a port with the same NTP timestamp, which simple clients leave at zero, and so be given an old time. That is mended.
The same exception for echoes had been excused by relaxing a test that failed. The strict test is back, and [second-answer](../bugs/second-answer.md) is open for it.

A strict test for NTP then still had 2 late answers reach other sockets, in 50 s of lookups. The note of who had asked was one 32-bit digest in the set of hold-downs, where a chance match had always been harmless.
Here it gave the port to any host, and a slot that is short of ports tries a great many. The note is now three independent digests.

Of the eight entries that were moved out of the bugs with this work, only [port-scan](../bugs/port-scan.md) has a proof that covers every system. The other seven are bugs again, and each file says what could do better.
Two wrong answers had no file: [same-mac](../bugs/same-mac.md) and [restored-range](../bugs/restored-range.md).

It kept the rule that another `mac` in `edge.routes` means other hosts. A gateway's replacement ends no flow unless it is forced, and the refusal says how to keep them.
That advice was missing if a narrower route lay inside the changed one, so that the refusal offered only `--force`. That is mended.

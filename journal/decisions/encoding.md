# An encoding that can grow

## The problem, and how we knew

Everything was positional postcard. Any new field was a new format, and a new format meant stopping the tier: the upgrade from 2514181 left 0
of 200 flows ([format-upgrade](../bugs/format-upgrade.md)). The readers of old backups borrowed today's types, so a new field broke those too.
And `RoutingTable::apply` hashed its own encoding of each change, so two builds would have accused the log of being rewound.

## The candidates

Flat mirrors of three types, encoded and decoded 25 times, the best taken, on a busy machine. Bytes, then nanoseconds to encode and to decode,
for each item. The program is `encodings/` in commit 5a341bab.

| | a slot of the table (16,384) | a lease report | a flow (732) | written by hand | unknown field | unknown variant |
| --- | --- | --- | --- | --- | --- | --- |
| postcard, as before | 7, 18, 14 | 22, 108, 63 | 66, 53, 44 | nothing | misread | error |
| **MessagePack with names** (rmp-serde 1.3) | 44, 50, 92 | 91, 217, 120 | 147, 72, 128 | nothing | skipped | error |
| postbag 1.1, names | 45, 325, 357 | 94, 843, 1,353 | 145, 498, 1,934 | nothing | skipped | error |
| postbag, numbers | 16, 299, 318 | 40, 477, 692 | 87, 477, 1,476 | a rename on each field, which would also rename it in JSON and TOML | skipped | error |
| postbag, slim | 9, 104, 169 | 26, 199, 432 | 68, 186, 926 | nothing | skipped, if last | error |
| prost 0.14 | 13, 33, 41 | 28, 39, 63 | 78, 68, 83 | a second type and two conversions for most types | skipped | no variant is set |
| minicbor 2.3, as maps | 16, 76, 41 | 37, 146, 70 | 90, 128, 61 | a number on each field, and adapters for foreign types | skipped | error, unless optional |
| bilrost 0.1016 | 13, 13, 20 | 28, 26, 38 | 78, 39, 47 | as minicbor, and wrappers for addresses and data-carrying enums | skipped | no variant is set |

The last three columns are judged from the libraries' interfaces. Only MessagePack's were tested. The numbered encodings are a third of the size and
two to five times as fast. But a control message takes 0.3 µs in MessagePack, beside a TLS record and a system call, and numbers collide when two
people each add a field. With names, a type is written once for the wire, the log, JSON and TOML, and the same names carry old backups into
today's types. So MessagePack, and the old layout where size matters: three long lists, datagrams, and flows.

A flow is the one place where speed decides. Even bilrost would add 86 ns and 19 bytes to a record that takes about 430 ns and 59 bytes. So
tags are listed once for each patch, and records are still copied as they lie.

## Wrong guesses

- **postbag looked ideal**, being postcard with tags, and the first converter of old backups used it. It allocates for every field, and was
  four to fifteen times slower than MessagePack.
- **A tagged header for each patch.** Two tests that bound a patch's size failed: most final copies have a few records, and the names outweighed them.
  The header kept its layout, and has a tagged part that is empty in format 7. That costs one byte a patch.
- **A format number on every message**, with the writer choosing it. With names, a value needs none. The active format only says what may be
  written, so the encoder needs no state, and the keys of the datagram seal do not change at a finalization.
- **Refusing trailing bytes** broke every read of the log, since the stored head is followed by its index. The old decoder had ignored it.

## Other choices

- **Digests are logged by their writer**, five bytes a record. Keeping each record's raw bytes would have put them through every interface
  of the log. Relying on two builds to encode alike would have made a forgotten attribute look like a rewound log.
- **Moves do not negotiate a format.** They use the active one, which every member speaks, so the planner's check of formats is gone.
- **A log of format 6 is migrated as a restore.** Keeping its history would need proof that no old switch still renews a lease, and the
  takeover after a restore is that proof.
- **The next release is a Cargo feature**, and not a patch file, which every change nearby would break. It recompiles only Ferry's own crates.
- **Golden samples are generated from the types.** A written list would miss a variant, and conflict whenever two people add one.

## Review
A review upgraded a running tier of 8a53ebb8 by the changelog's step, with the coordinators stopped first and with them stopped last. Both came back with their size, configuration and history.
It found one fault, by reading. Format 6 has no wanted size unless the tier sizes itself, so the reader took the number of instances that served in the snapshot. Snapshots follow batches, and most batches are
written during a scale, so a tier that had gone from 40 to 64 could come back with 50. The reader now takes the goal of the operation that was running.

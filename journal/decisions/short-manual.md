# A shorter manual, and smaller cycles of imports

## The manual
The README, the architecture and `docs/` had 59,600 words apart from the generated list, against a limit of 50,000. The design had 28 pages, and a reader followed a failover through five of them.

The design is now eleven pages of about 20,000 words, down from 33,800. What went was of three kinds: what two pages both said, the results of past runs, and timers, encodings and rare cases that the code states beside their reasons.
The pages as they were are in the history, at c7a89452. The names in backticks were then searched for in the sources, and the times were compared with the constants. That found two errors: a slot's hash takes a tenant's VNI and not its number, and one test in the table of RFCs had gone.

The review proposed ten pages. Tenants got the eleventh, since to add them to balancing or to NAT would have given one page two subjects.
Nothing had checked links, so `tools/document-links` now does. The XDP object embeds its source, so even the link in its first comment needed clang.

## Cycles of imports
Seven cycles in `wire`, `node` and `protocol` had from 7 to 19 files. They were of two kinds.

- **A small thing was defined in a large file.** A table's `Version`, the helpers of validation, `push_bounded` and the NAT log's entries each moved to a file that imports little. That mended four cycles, and helped with two more.
- **One file had a piece of a machine's state, and also methods on the whole machine.** The machine imports the piece, and the methods import the machine. The piece and its own methods now lie in a child module, such as `worker/rings/state.rs`, whose fields only `worker/rings.rs` can see.

The second change only makes the direction of imports plain. The methods on the whole worker can still reach all of its state. To give each mechanism just the parts that it needs would be better, but would have rewritten the packet path while five people were changing it.
To put all the pieces in one folder was rejected, since every field would then be visible to every mechanism.

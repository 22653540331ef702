# The first fixes of format 8: their cost, and what was not checked

## Cost
1f2b04bf and 84227839 ran in turn on 32 otherwise idle EPYC cores (family 25), built by `make build` with the release's profile. Each run was the demo's scenario and then `tools/cost` on `eighth`, with a fresh seed. All passed, at 3.25 Mpps.

| `eighth`, three runs each | 1f2b04bf | 84227839 |
| --- | --- | --- |
| ns a packet in an instance | 612, 590, 561 | 607, 579, 561 |
| ns a packet in a switch | 291, 275, 277 | 285, 278, 273 |
| longest delay of a moved flow, ms | 3, 3, 4 | 4, 3, 3 |
| slowest operation, s | 0.22, 0.23, 0.24 | 0.25, 0.23, 0.23 |

No difference is beyond the noise. What each fix costs in availability is in its own file.

An independent test upgraded a tier of 1f2b04bf to 84227839 under traffic, rolled it back, upgraded it again and finalized it. No connection was reset, and no packet was lost.

## Not checked
- Most new tests were never run without their fixes, and no new mutant was run.
- `make promises` was not run. Its cases that send other UDP than DNS to port 53 probably need real queries now.
- No independent test has tried the fixes to health checks, idempotency keys, the rescue on SIGTERM, narrow paths, IPv6 errors, or an operator's own etcd.

## Leads that have no file yet
- With payloads that are not DNS, three tests of late answers find ports held for longer. That such answers left TCP with no port is [mended](../bugs/forged-odd-answers.md).
- `ferry roll --resume` once replaced a lost host with a drained instance, though there was a spare.
- SIGTERM during 5.6 s without ARP once lost 697 packets, and 530 at 1f2b04bf. The queue for a next hop keeps packets for only 5 s, with or without SIGTERM.

+++
status = "open"
severity = "low"
breaks = ["N115"]
harm = "security"
summary = "With `--xdp auto`, a BPF filter that is attached while the switch runs is bypassed."
when = "A switch reads its edge by AF_XDP, and a BPF program that guards the edge is attached later, or is on a netfilter link."
effect = "The program does not see the edge's datagrams."
remedy = "Restart the switch after attaching it. With a netfilter link, leave AF_XDP off."
+++

# xdp-unseen-bpf: a switch finds BPF programs only when it starts

Found by reading. It is what is left of [xdp-shared-filter](xdp-shared-filter.md).

## How it shows

A program is attached to the device's ingress by tcx while a switch with `--xdp auto` runs. `ferry_switch_xdp_queues` stays above 0.

## Cause

The kernel announces no such attachment, and to ask takes `CAP_NET_ADMIN`, which a switch gives up before it reads a packet. Netfilter's programs can be listed only on a kernel with `CONFIG_NETFILTER_NETLINK_HOOK`, and the switch does not try.

## What would mend it

A second process could keep that capability, read no packets, and ask ten times a second. That was not built, since a switch promises to keep no capability.

## Tests

Expected to fail: `xdp_gives_way_to_a_bpf_program_that_is_added_later` in `crates/ferry/tests/commands/tunnel.rs`.

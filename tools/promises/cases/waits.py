"""Nobody dies, but packets wait inside the tier for longer than their flows' timeouts."""

import collections

from rig import *

MINUTES = {"port": 443, "wait": 135}  # past the default timeout of UDP that is not DNS


def frozen_switch(t, _):
    t.hop.markers_by = 2
    return frozen(t, "switch-0")


@case("long-wait", "B6 D46", 28, "long-wait-remap", SLEEPS, fault=cut_from_switches)
@case("long-wait:deaf", "B6 D46", 28, "long-wait-remap", SLEEPS, fault=deaf, port=123)
@case("long-wait:frozen", "B6 D52", 28, "long-wait-remap", SLEEPS, fault=frozen_switch)
@case("long-wait:minutes", "B6 D46", 148, "long-wait-remap", SLEEPS, fault=cut_from_switches, **MINUTES)
@case("long-wait:frozen-minutes", "B6 D52", 148, "long-wait-remap", SLEEPS, fault=frozen_switch, gap=15, **MINUTES)
def long_wait(fault, port=53, wait=16, gap=0.5):
    """Clients that never stop sending keep their mappings and backends while their packets wait."""
    remote, balanced = (DNS[0], port), ("198.51.100.2", port)

    def talk(seconds, gap=0.5):
        for _ in range(turns := int(seconds / gap)):
            t.ask(range(1, 101), remote, wait=0)
            t.burst(OUTSIDE, (udp((f"11.0.0.{n}", 999), balanced, n) for n in range(101, 201)), wait=gap - 0.01)
        return 200 * turns

    with Tier(env=BY_UDP) as t:
        t.must(f"config add-vip {balanced[0]}:{port} 172.16.0.1:{port} 172.16.0.2:{port}")
        sent = talk(2)
        t.must(f"config add-backend {balanced[0]}:{port} 172.16.0.3:{port}")  # so that a new choice differs
        with fault(t, "instance-0"):
            sent += talk(wait, gap)
        sent += talk(3)
        sleep(1)
        got, out = collections.defaultdict(set), [s for s in t.seen if s.proto == UDP]
        for s in out:
            got[s.number].add(s.src if s.vni == OUTSIDE else s.dst)
        mappings, backends = (sum(len(got[n]) != 1 for n in range(first, first + 100)) for first in (1, 101))
        expect(
            mappings + backends == 0,
            f"after {wait} s, {mappings} of 100 mappings and {backends} of 100 backends changed",
        )
        expect(len(out) == sent, f"{len(out)} of {sent} packets passed, and {len(t.seen) - len(out)} were refused")


@case("late-replies", "D14", 14, load=SLEEPS, wait=7)
@case("late-replies:long", "B8 D52", 23, "late-reply", SLEEPS, wait=16)
def late_replies(wait):
    """DNS answers that came in time to a frozen switch arrive when it wakes."""
    with Tier() as t:
        queries = t.ask(range(1, 1001), DNS)
        with frozen(t, "switch-1"):
            t.answer(queries, DNS, switch=1)
            sleep(wait - 0.2)
        sleep(2)
        right = sum(s.dst == tenant(s.number) for s in passed(t.seen, TENANTS, UDP))
        expect(right == 1000, f"after {wait} s, {right} of 1,000 arrive")

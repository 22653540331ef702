"""Nobody dies, but packets wait inside the tier for longer than their flows' timeouts."""

import collections
import time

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


BRIEF = 'timeouts = { udp = "3s", port_hold_down = "3s" }\n'
SMALL_TABLE = BRIEF + "limits = { max_flows_per_instance = 2000 }"


@case("silent-switch:ports", "B6 B7 D52", 35, "silent-switch", settings=BRIEF, newcomers=70000)
@case("silent-switch:room", "B6 B7 D52", 30, "silent-switch", SLEEPS, settings=SMALL_TABLE, newcomers=3000)
@case("silent-switch:death", "B7 B13", 30, "silent-switch", SLEEPS, settings=BRIEF, newcomers=3000, death=True)
def silent_switch(settings, newcomers, death=False):
    """Busy flows' packets all go to a frozen switch, while others want their ports or room. Then they turn to another."""

    def talk(switch):
        t.answer(old, switch=switch, wait=0.25)
        t.ask(old, switch=switch, wait=0.25)

    with Tier(settings, instances=1) as t:
        require(len(old := t.ask(range(1, 51))) == 50, "flows did not open")
        with frozen_switch(t, None):
            if death:
                t.kill("instance-0")
            with t.meanwhile(lambda _: talk(0), 0):
                sleep(18)
                t.ask(range(1000, 1000 + newcomers), switch=1, wait=1)
            talk(1)
        sleep(2)
        wrong = sum(s.dst != tenant(s.number) for s in passed(t.seen, TENANTS, UDP))
        expect(wrong == 0, f"{wrong} of their servers' packets reach another client", "B7")
        remapped = silently_remapped(old, t.seen)
        expect(not remapped, f"{remapped} of 50 flows get another port with no word", "B13" if death else "B6")
        if not death:
            told = {s.dst[0] for s in passed(t.seen, TENANTS, ICMP)} & {tenant(n)[0] for n in old}
            expect(not told, f"{len(told)} of 50 flows are refused", "D52")


@case("kept-udp", "B16", 25, "router-hold", SLEEPS, victims=["switch-2"])
@case("leaderless-udp", "B16 D32", 25, load=SLEEPS, victims=COORDINATORS)
def new_udp(victims):
    """Brief UDP flows go on opening while a switch, or every coordinator, is dead. A third of the room would do."""
    # No packet is sent to the dead switch.
    with Tier(SMALL_TABLE, instances=1) as t:
        t.kill(*victims)
        opened = sum(len(t.ask(range(1 + 200 * n, 201 + 200 * n), wait=1)) for n in range(18))
        expect(opened == 3600, f"{opened} of 3,600 flows opened in 18 s")


@case("kept-udp:bounded", "B16", 75, "kept-udp", SLEEPS)
def new_udp_after_the_hold_time() -> None:
    """Beside a dead switch, UDP is refused only once it has three quarters of the room, and only for the documented time."""
    # The default hold time and the timeout, each with its tenth, and one round of leases.
    bound_s = 33 + 3.3 + 0.5
    with Tier(SMALL_TABLE, instances=1) as t:
        t.kill("switch-2")
        killed = time.monotonic()
        for n in range(60):
            after = time.monotonic() - killed
            opened = len(t.ask(range(1 + 200 * n, 201 + 200 * n), wait=1))
            may_refuse = 200 * (n + 1) > 1500 and after < bound_s
            expect(opened == 200 or may_refuse, f"{opened} of 200 flows opened after {after:.1f} s")

"""Changes to a live tier's configuration."""

import re

from rig import *


@case("config", "D60 D72 D73", 5)
def config():
    """What is invalid is refused, what harms is warned of, and what is printed can be set."""
    invalid = [
        ("slots = 64", "slots = 128"),
        ('hash_key = "', f'hash_key = "{"0" * 32}"#'),
        ('lease = "2s"', 'lease = "3s"'),
        ("hold_deadline = .*", 'hold_deadline = "19ms"'),
        ("hold_deadline = .*", 'hold_deadline = "251ms"'),
        (r"public = \[", 'public = ["203.0.113.9", '),
        (r"public = \[", 'public = ["203.0.113.1"]#'),
        ("tenants_vni = 1\noutside_vni = 2", "tenants_vni = 2\noutside_vni = 1"),
        ("mtu = 8900", "mtu = 100"),
        ("mtu = 8900", "mut = 1"),
    ]
    harmful = [
        ("hold_deadline = .*", 'hold_deadline = "41ms"'),
        ("10.0.0.0/8", "10.0.0.0/9"),
        ('prefix = "127.0.0.0/8"', 'prefix = "127.0.0.0/9"'),
        ("tenants_vni = 1", "tenants_vni = 9"),
    ]

    def warnings(said):
        return set(re.findall(r"(?mi)^warning.*", said))

    def attempt(old, new, flags=""):
        require(re.search(old, text), f"the configuration has no {old}")
        code, said = t.configure(re.sub(old, new, text), flags)
        expect(t.config() == text, f"{new!r} has changed nothing", "D60")
        return code, said

    with Tier(public=["203.0.113.1", "203.0.113.2"]) as t:
        text = t.config()
        expect(t.configure(text)[0] == 0 and t.config() == text, "what is printed can be set again", "D73")
        for old, new in invalid:
            code, said = attempt(old, new, "--force")
            expect(code == 2, f"{new!r}: {code} {said[:120]}", "D72")
        for old, new in harmful:
            code, said = attempt(old, new, "--dry-run --force")
            expect(code == 0 and warnings(said) - warnings(t.configure(text, "--dry-run")[1]), f"{new!r}: {said[:120]}", "D72")


@case("new-address", "D70 D71", 10)
def new_address():
    """A new public address is not used while a switch lacks it."""
    with Tier() as t:
        with frozen(t, "switch-2"):
            code, said = t.ferry("config add-public 203.0.113.2 --wait 3s")
            expect(code not in (0, None), f"with a frozen switch: {said}", "D70")
            expect({host for host, _ in t.ask(range(1, 2001)).values()} == {PUBLIC}, "it is not used", "D71")
        sleep(2)
        expect(len({host for host, _ in t.ask(range(3001, 5001)).values()}) == 2, "and is used afterwards", "D71")


@case("in-force", "D70", 22, "in-force", SLEEPS)
def in_force():
    """A peer is struck off while one switch cannot hear the coordinators. The command does not call that done."""
    sides = "".join(f'{{ side = "{side}", prefix = "HOST/32" }}, ' for side in ("tenants", "outside", "backends"))
    routes = ROUTES + route("tenants", "10.0.0.0/16", host="127.0.0.66")
    with Tier(f'edge.peers = [{sides}{{ side = "tenants", prefix = "127.0.0.66/32", speaks_for = ["10.0.0.0/8"] }}]', routes=routes, vips="") as t:
        peer, cut = udp_socket(("127.0.0.66", 0)), behind_relays(t, "switch-2")
        require(len(t.ask(range(1000, 1100), switch=2, through=peer)) == 100, "the peer was never let in")
        cut()
        sleep(2)
        code, said = t.configure(f"public = ['{PUBLIC}']\nedge.peers = [{sides}]\n{ROUTES}", "--force --wait 5s")
        require(code not in (2, None), said)
        sleep(5)
        got = [len(t.ask(range(100 * n + 1, 100 * n + 101), switch=n, through=peer, wait=0.6)) for n in range(3)]
        expect(code != 0 or not any(got), f"the switches pass {got} of 100 from that peer, after: {said}")


@case("vip-in-pool", "B7 D70", 12)
def vip_in_pool():
    """A retired VIP's address joins the pool. Its connections go on, and its port is never handed out."""
    retired = "198.51.100.9", 8080

    def talk():
        return len(passed(t.burst(OUTSIDE, (udp((f"11.0.0.{n}", 9), retired) for n in range(100))), BACKENDS))

    with Tier() as t:
        t.must("config add-vip 198.51.100.9:8080 172.16.0.1:8080")
        talk()
        for change in "retire-vip 198.51.100.9:8080", "add-public 198.51.100.9", "retire-public 203.0.113.1":
            t.must("config " + change)
        t.must("scale 3")
        # UDP to one server gets five eighths of the ports, so TCP takes the rest.
        ports = [*t.ask(range(1, 90000)).values(), *t.syn(range(1, 50000)).values()]
        expect(
            len(ports) == len(set(ports)) == 63999 and retired not in ports, f"{len(set(ports))} ports are handed out"
        )
        expect(talk() == 100, "its old connections pass", "D70")

"""A tier must know its former backends, also after a lost log, since their answers would otherwise leave by the NAT."""

import shutil
from time import sleep

from rig.hosts import Seen, passed
from rig.packets import OUTSIDE, PUBLIC, SERVER, UDP, udp
from rig.tier import COORDINATORS, LOGS, SWITCHES, Tier, eventually
from rig.verdicts import SLEEPS, case, expect, note, require

from .log import lose_the_log
from .medley import INSTANCES, add_tenant, tier

SHORT = 'timeouts = { udp = "5s", icmp = "5s", dns_ntp = "5s", port_hold_down = "5s", inherited_ports = "5s" }'
# A restored tier's quarantine runs only once the router must be using its switches.
QUICK_ROUTER = '\ntiming.router_hold_time = "1s"'
SERVICE, BACKEND = ("198.51.100.9", 443), ("10.0.0.2", 8443)
CLIENTS = [(f"100.64.0.{n}", 2000) for n in range(1, 51)]
TRANSLATED = "got the backend's answers from a pool address"


@case("former-backend:restarts", "N21", 40, "overwritten-former-table", restores=1)
@case("former-backend:two-restores", "N21", 50, "overwritten-former-table", restores=2)
def former_backend(restores: int) -> None:
    """Only the switches' disks know of a backend. Every node restarts twice before the backup's configuration is confirmed."""
    timeouts = 'timeouts = { udp = "4s", dns_ntp = "4s", icmp = "4s", port_hold_down = "4s" }'
    backend, nodes = ("10.9.0.1", 8080), [*INSTANCES, *COORDINATORS, *SWITCHES]
    with tier({}, settings=timeouts + QUICK_ROUTER) as t:
        add_tenant(t, "acme", 11)
        require(t.on_log("backup old")[0] == 0, "no backup")
        t.must("vip add 198.51.100.7:8443 10.9.0.1:8080 --tenant acme")
        sleep(1)
        for _ in range(restores):
            t.kill(*LOGS, *nodes)
            for name in LOGS:
                shutil.rmtree(t.disk(name))
            t.start(*LOGS)
            require(t.on_log("restore old")[0] == 0, "no restore")
            t.start(*nodes)
            for _ in range(2):
                sleep(4)
                t.kill(*nodes)
                t.start(*nodes)
        sleep(4)
        note(t.ferry("confirm --dry-run"))
        require(eventually(lambda: t.ferry("confirm --backup")[0] == 0), "it is not confirmed")
        require(eventually(t.serving), "the restored tier does not serve")

        def leaves(source: tuple[str, int]) -> bool:
            return bool(passed(t.burst(11, [udp(source, SERVER, 1)], wait=0.5), OUTSIDE, UDP))

        require(eventually(lambda: leaves(("10.9.0.2", 8080))), "no other host's UDP leaves")
        expect(not any(leaves(backend) for _ in range(10)), "whether the former backend's answers stay inside")


def serve_clients(t: Tier) -> None:
    t.must("vip add {}:{}/udp {}:{} --tenant acme".format(*SERVICE, *BACKEND))
    require(len(t.burst(OUTSIDE, (udp(client, SERVICE, 1) for client in CLIENTS))) == 50, "flows did not open")
    require(len(answer_clients(t)) == 50, "the backend's answers do not pass")


def answer_clients(t: Tier) -> list[Seen]:
    return t.burst(11, (udp(BACKEND, client, 1) for client in CLIENTS))


def expect_none_translated(seen: list[Seen]) -> None:
    clients = {s.dst for s in passed(seen, OUTSIDE, UDP) if s.src[0] == PUBLIC}
    expect(not clients, f"{len(clients)} of 50 clients {TRANSLATED}")


@case("former-backend:no-survivor", "B6", 45, "answers-leave-by-nat", SLEEPS, fails=TRANSLATED)
def no_survivor() -> None:
    """A backend is newer than the backup, and the switches' disks are lost with the log. It goes on answering its clients."""
    with Tier(SHORT + QUICK_ROUTER) as t:
        add_tenant(t, "acme", 11)
        require(t.on_log("backup saved")[0] == 0, "no backup")
        serve_clients(t)
        nodes = [name for name in t.pids if name.startswith(("switch", "instance"))]
        with t.meanwhile(lambda _: answer_clients(t), 0.5):
            t.kill(*nodes)
            for name in SWITCHES:
                shutil.rmtree(t.dir / t.flag(name, "--state-dir"))
            lose_the_log(t)
            require(t.on_log("restore saved")[0] == 0, "no restore")
            t.start(*nodes)
            first = len(t.seen)
            sleep(3)
            t.must("confirm")
            require(eventually(t.serving), "the restored tier does not serve")
            sleep(20)
        expect_none_translated(t.seen[first:])


@case("former-backend:paused", "B6", 140, "paused-former-backend", SLEEPS, fails=TRANSLATED)
def paused() -> None:
    """A VIP is removed, and its backend sends to its old clients after a pause of 130 s."""
    with Tier(SHORT) as t:
        add_tenant(t, "acme", 11)
        serve_clients(t)
        t.must("vip remove {}:{}/udp".format(*SERVICE))
        sleep(130)
        expect_none_translated(answer_clients(t))

"""Live UDP flows whose packets the tier loses or drops for a whole timeout. None may get another port or backend with no error."""

import os
import socket
from time import sleep
from time import time as now

from rig.faults import frozen
from rig.hosts import own_process, passed, socket_drops
from rig.packets import (
    BACKENDS,
    DNS,
    ICMP,
    OUTSIDE,
    TENANTS,
    UDP,
    VIP,
    bundle,
    message,
    tenant,
    udp,
)
from rig.tier import BY_UDP, COORDINATORS, EDGE_PORT, SWITCHES, Tier, eventually, until
from rig.verdicts import case, expect, note, require

from .accounts import start_again
from .medley import INSTANCES, folded_kinds, plain_kinds, tier

Address = tuple[str, int]
SOCKETS = range(1, 41)


def look_up(t: Tier, switch: int) -> dict[tuple[int, int], Address]:
    """Each socket of three tenants sends a query, and gets its answer. Returns the public ports."""
    ports = dict[tuple[int, int], Address]()
    for vni in TENANTS, 11, 12:
        out = t.burst(vni, (udp(tenant(n), DNS, message(53, n)) for n in SOCKETS), switch, wait=0.1)
        ports |= {(vni, it.number): it.src for it in passed(out, OUTSIDE, UDP)}
        t.burst(OUTSIDE, (udp(DNS, it.src, message(53, it.number, True)) for it in passed(out, OUTSIDE, UDP)), switch, wait=0.05)
    return ports


def look_up_for(t: Tier, switch: int, seconds: float) -> None:
    end = now() + seconds
    while now() < end:
        look_up(t, switch)


def upgrade(t: Tier) -> None:
    t.program = os.environ["FERRY"]
    for name in *INSTANCES, *COORDINATORS, *SWITCHES:
        t.signal("TERM", name)
        start_again(t, name)
    require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")


@case("untold:restart", "B6 D52", 35, "lost-at-dead-switch", env={}, how="restart")
@case("untold:restart-by-udp", "B6 D52", 35, "lost-at-dead-switch", env=BY_UDP, how="restart")
@case("untold:no-leader", "B6 D52", 40, env={}, how="no-leader")
@case("untold:upgraded", "B6 D52 D104", 60, needs_old=True, env={}, how="upgraded")
@case("untold:full-socket", "B6 D52", 35, env={}, how="full-socket")
@case("untold:full-socket-alone", "B6 D52", 35, env={}, how="full-socket-alone")
@case("untold:host", "B6 D52", 35, env={}, how="host")
@case("untold:forgotten", "B6 D52", 35, env={}, how="forgotten")
def dead_switch(env: dict[str, str], how: str) -> None:
    """The router sends DNS sockets' queries to a dead switch for 14 s, which its hold time allows. They ask again 6 s later."""
    program = os.environ["OLD_FERRY" if how == "upgraded" else "FERRY"]
    with tier(env, program=program, settings='timeouts.dns_ntp = "10s"') as t:
        if how == "upgraded":
            upgrade(t)
        plain_kinds(t)
        folded_kinds(t)
        t.ferry("scale 3")
        spare = next(name for n, name in enumerate(INSTANCES) if n not in t.serving())
        before, first = look_up(t, 1), len(t.seen)
        require(len(before) == 3 * len(SOCKETS), f"{len(before)} flows opened")
        if how.startswith("full-socket"):
            with frozen(t, "switch-0"):
                while not socket_drops(EDGE_PORT):
                    t.burst(OUTSIDE, [udp(DNS, ("192.0.2.1", 9), bytes(60000))] * 50, 0, wait=0)
                look_up_for(t, 0, 14)
            sleep(1)
            if how == "full-socket":
                t.kill("switch-0")
                t.start("switch-0")
        else:
            dead = ["switch-0", *{"host": [spare], "no-leader": COORDINATORS}.get(how, [])]
            t.kill(*dead)
            look_up_for(t, 0, 14)
            if how == "forgotten":
                t.must("forget 0")
            else:
                t.start(*dead)
        left = now()
        if how not in ("forgotten", "full-socket", "full-socket-alone"):
            require(eventually(lambda: all(map(t.is_ready, dead)), 6), "they do not join")
            note(t.ferry("scale 4 --force", limit=3))
        until(left + 6)
        late, after = now() - left, look_up(t, 1)
        require(late < 8, f"the sockets were silent for {late:.0f} s")
        errors = sum(it.proto == ICMP and it.vni != OUTSIDE for it in t.seen[first:])
        changed = sum(before[it] != port for it, port in after.items())
        expect(after == before, f"of {len(before)} sockets, {len(after)} pass, {changed} with another port; {errors} errors came")


@case("untold:forger", "B6 B13", 30, is_forged=True)
@case("untold:no-forger", "B6 B13", 30, is_forged=False)
def forger(is_forged: bool) -> None:
    """An owner dies after a VIP has gained backends. Its clients send every two seconds, beside a forger in their network."""
    timeouts = 'timeouts = { udp = "10s", dns_ntp = "10s", icmp = "10s", port_hold_down = "10s" }'
    clients = [(f"100.64.0.{n}", 5000) for n in range(1, 201)]

    def forge(edge: socket.socket) -> None:
        end, port = now() + 20, 0
        while is_forged and now() < end:
            port = (port + 1) % 50_000
            edge.sendto(bundle(OUTSIDE, [udp((f"100.64.0.{n}", 10_000 + port), (VIP[0], 9)) for n in range(201, 221)]), t.edge(1))
            sleep(0.002)

    with Tier(f"slots = 64\nlimits.max_flows_per_instance = 10000\n{timeouts}") as t:

        def backends() -> dict[Address, Address]:
            out = t.burst(OUTSIDE, (udp(client, VIP, 7) for client in clients), wait=0.5)
            chosen = {it.src: it.dst for it in passed(out, BACKENDS, UDP) if it.src[1] == 5000}
            t.burst(BACKENDS, (udp(backend, client, 7) for client, backend in chosen.items()), wait=0.1)
            return chosen

        t.must(f"vip add {VIP[0]}:9 172.16.1.1:9 --max-flows 500")
        before, first = backends(), len(t.seen)
        require(len(before) == len(clients), f"{len(before)} flows opened")
        for n in range(4, 10):
            t.must(f"vip add-backend {VIP[0]}:{VIP[1]} 172.16.0.{n}:8080")
        require(backends() == before, "flows ended too soon")
        t.kill(f"instance-{t.serving()[0]}")
        died, after = now(), dict[Address, Address]()
        with own_process(forge):
            for n in range(4, 10):
                until(died + 2 * n + 0.5)
                after |= backends()
        told = {(it.dst[0], int.from_bytes(it.data[20:22])) for it in t.seen[first:] if it.proto == ICMP}
        moved = {client for client, backend in after.items() if backend != before[client]}
        require(moved, "no client got another backend")
        expect(moved <= told, f"{len(moved)} clients have another backend, and {len(moved - told)} of them never had an error")

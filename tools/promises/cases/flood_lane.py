"""A flood's packets have a queue of their own. Flows that send every few milliseconds show whether any is overtaken."""

import contextlib
import dataclasses
import math
import os
import random
import socket
from collections.abc import Iterator
from time import sleep
from time import time as now

from rig.crowd import Crowd
from rig.faults import frozen
from rig.hosts import own_process, udp_socket
from rig.packets import OUTSIDE, PUBLIC, VIP, bundle, udp
from rig.tier import BY_UDP, COORDINATORS, ROUTES, SWITCHES, Tier, route
from rig.verdicts import case, expect, require

from .medley import SEED, folded_kinds, judge, plain_kinds, say

LASTS = 30


@contextlib.contextmanager
def floods(t: Tier) -> Iterator[None]:
    """One party after another floods, for a moment or for seconds: a VIP's address, the pool's address and a named tenant."""
    dice = random.Random(SEED)
    outside = [(f"11.0.{n >> 8}.{n & 255}", 9) for n in range(1200)]
    parties = [
        (OUTSIDE, [udp(source, (VIP[0], 9)) for source in outside]),
        (OUTSIDE, [udp(source, (PUBLIC, 1024 + 53 * n)) for n, source in enumerate(outside)]),
        (11, [udp((f"10.7.{n >> 8}.{n & 255}", 9), ("198.19.0.1", 9)) for n in range(1200)]),
    ]
    loads = [[bundle(vni, packets[n::20]) for n in range(20)] for vni, packets in parties]

    def offer(edge: socket.socket) -> None:
        last = now() + LASTS
        while now() < last:
            load, end = dice.choice(loads), now() + dice.choice([0.05, 0.3, 1, 2])
            while now() < end:
                for n, datagram in enumerate(load):
                    edge.sendto(datagram, t.edge(n % 3))
                sleep(0.0002)
            sleep(dice.choice([0, 0, 0.05, 0.3]))

    with own_process(offer):
        yield


@case("flood-lane:moves", "B6 B9 D40 N136", 50, cores=4, env={}, has_faults=False)
@case("flood-lane:moves-by-udp", "B6 B9 D40 N136", 50, cores=4, env=BY_UDP, has_faults=False)
@case("flood-lane:faults", "B6 B9 B13 D40 N136", 50, cores=4, env={}, has_faults=True)
@case("flood-lane:faults-by-udp", "B6 B9 B13 D40 N136", 50, cores=4, env=BY_UDP, has_faults=True)
def flood_lane(env: dict[str, str], has_faults: bool) -> None:
    """Floods come and go amid rescales, and perhaps stalls and deaths. Packets may be shed, but none is wrong or out of order."""
    (core, *others), dice, died = sorted(os.sched_getaffinity(0)), random.Random(SEED), math.inf
    routes = ROUTES + route("backends", "172.31.0.0/16", 4790) + route("outside", "198.19.0.0/16", 4790)
    routes += route("outside", "11.0.0.0/8", 4790)
    with Tier("slots = 1024", routes=routes, instances=2, spares=1, env=env) as t, udp_socket((t.host, 4790)):
        t.must(f"vip add {VIP[0]}:9 172.31.0.1:9")
        kinds = [dataclasses.replace(it, lives=(2, 6), gap=0.008) for it in plain_kinds(t) + folded_kinds(t)]
        t.must(f"tenant set shared --route 10.7.0.0/16,{t.host}:4790,02:00:00:00:00:01")
        t.pin(lambda name: [core] if name.startswith("instance") else others)
        with Crowd(t, kinds, rate=4, seed=SEED) as crowd, t.rescaling((3, 1, 2), 0.3), floods(t):
            while has_faults and now() < crowd.began + LASTS - 5:
                sleep(dice.uniform(0.5, 2))
                name = dice.choice([*SWITCHES, "instance-0", "instance-1", "instance-2", *COORDINATORS])
                if now() > crowd.began + LASTS / 2 and died == math.inf:
                    name, died = f"instance-{t.serving()[0]}", now()
                    say(crowd, f"kill {name}")
                    t.kill(name)
                    sleep(3)
                    t.start(name)
                    os.sched_setaffinity(t.pids[name], [core])
                else:
                    with frozen(t, name):
                        sleep(dice.choice([0.03, 0.1, 0.4]))
        shed = t.metric("switch", "ferry_switch_shed_total")
        require(shed, "no worker was overloaded")
        judge(t, crowd, [(0, math.inf)], [(died, math.inf)], [(died - 1, math.inf)])
        # A packet for the folded tenant's VIP is in that tenant's account too.
        discards = [it["counts"]["discarded"] for it in t.json("traffic")["accounts"] if it["vip"] != "203.0.113.12:8443"]
        said = sum(it.get("new", 0) + it.get("open", 0) for it in discards)
        expect(said == shed, f"the switches shed {shed} packets, and the accounts have {said}")

"""ICMP's "fragmentation needed" must harm nobody but the flow that it is about."""

import contextlib
import socket
from time import sleep, time

from rig.faults import shell
from rig.hosts import Seen, background, passed
from rig.packets import ICMP, OUTSIDE, UDP, VIP, tenant, too_big, udp
from rig.tier import EDGE_PORT, TO_OUTSIDE, Tier, route
from rig.verdicts import SLEEPS, case, expect, require

from .linux import attach, socket_on
from .medley import add_tenant

IP_MTU_DISCOVER, IP_PMTUDISC_DO = 10, 2


@case("too-big:rate", "D23", 8, "too-big-unlimited")
def rate() -> None:
    """4,000 packets of 1,500 bytes come for a VIP whose backends' route carries 1,450."""
    with Tier(routes=TO_OUTSIDE + route("backends", "172.16.0.0/12", more="mtu = 1450"), instances=1, spares=0) as t:
        began = time()
        errors = len(passed(t.burst(OUTSIDE, [udp(("198.18.0.9", 999), VIP, bytes(1472))] * 4000), OUTSIDE, ICMP))
        took = time() - began
        require(errors, "the packets were not too big")
        expect(errors <= 200 + 200 * took, f"{errors} errors went to one outside address in {took:.1f} s")


def answer_whole(server: socket.socket) -> None:
    while True:
        with contextlib.suppress(OSError):
            server.sendto(bytes(1350), server.recvfrom(99)[1])


@case("too-big:neighbour", "", 15, "forged-too-big", SLEEPS, fails="after its neighbour's error")
def neighbour() -> None:
    """A tenant tells a Linux server that forbids fragments, about its own flow, that the MTU is 1,280. Another shares its address."""
    shell("mount -t tmpfs none /run")
    attach("server", OUTSIDE, "100.64.0")
    address, server = ("100.64.0.2", 443), socket_on("server", socket.AF_INET, socket.SOCK_DGRAM)
    server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
    server.bind(address)
    background(answer_whole, server)
    outside = route("outside", "0.0.0.0/0", EDGE_PORT + 1, host="192.0.2.12")
    with Tier('edge.peers = ["192.0.2.0/24"]', routes=outside, vips="", host="192.0.2.1") as t:

        def ask(vni: int) -> list[Seen]:
            return passed(t.burst(vni, [udp(tenant(2), address, 1)] * 10), vni, UDP)

        add_tenant(t, "a", 11)
        add_tenant(t, "b", 12)
        answers = ask(11)
        require(answers and len(ask(12)) == 10, "the tenants are not served")
        t.burst(11, [too_big(tenant(2)[0], address[0], answers[0].ip[:28])])
        sleep(5)
        got = len(ask(12))
        expect(got == 10, f"5 s after its neighbour's error, a tenant got {got} of 10 answers of 1,378 bytes")

"""Several routers send for the outside, and any of them for any source."""

from rig.hosts import passed, udp_socket
from rig.packets import OUTSIDE, SERVER, TENANTS, udp
from rig.tier import Tier
from rig.verdicts import SLEEPS, case, expect, require

from .tenants import fragments, with_checksum


@case("two-routers", "N51", 10, "two-routers-fragments", SLEEPS)
def two_routers() -> None:
    """A datagram's two fragments reach one switch, first by one router and then by two."""
    with Tier('edge.peers = ["127.0.0.0/8"]') as t:
        one, other = (udp_socket((f"127.8.0.{n}", 0)) for n in (1, 2))
        datagram = with_checksum(udp(SERVER, t.ask([1])[1], bytes(150)))

        def arrives(identification: int, is_split: bool) -> bool:
            first, second = fragments(datagram, identification)
            t.send(OUTSIDE, first, through=one)
            return bool(passed(t.burst(OUTSIDE, [second], through=other if is_split else one), TENANTS))

        require(all(arrives(n, False) for n in range(10)), "fragments do not pass by one router")
        arrived = sum(arrives(n, True) for n in range(10, 20))
        expect(arrived == 10, f"{arrived} of 10 datagrams arrive by two routers")

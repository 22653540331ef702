"""TCP handshakes of unusual hosts that follow RFC 9293."""

from rig.hosts import Seen, passed
from rig.packets import ACK, FIN, OUTSIDE, RST, SERVER, SYN, TENANTS, tcp, tenant
from rig.tier import Tier
from rig.verdicts import SLEEPS, case, expect, require

FIRST = 6509


def exchange(t: Tier, vni: int, packet: bytes) -> list[Seen]:
    return t.burst(vni, [packet], wait=0.05)


def talk_and_lose_power(t: Tier, device: tuple[str, int]) -> None:
    """The server then closes, gets no answer, and forgets the connection."""
    [syn] = exchange(t, TENANTS, tcp(device, SERVER, SYN, FIRST))
    exchange(t, OUTSIDE, tcp(SERVER, syn.src, SYN | ACK, 4999, FIRST + 1))
    exchange(t, TENANTS, tcp(device, SERVER, ACK, FIRST + 1, 5000, bytes(100)))
    require(exchange(t, OUTSIDE, tcp(SERVER, syn.src, ACK, 5000, FIRST + 101, bytes(100))), "it did not open")
    exchange(t, TENANTS, tcp(device, SERVER, ACK, FIRST + 101, 5100))
    exchange(t, OUTSIDE, tcp(SERVER, syn.src, FIN | ACK, 5100, FIRST + 101))


def is_answered(t: Tier, device: tuple[str, int]) -> bool:
    """It sends one SYN. Neither end has a connection, so each resets any other segment."""
    flight = [(TENANTS, tcp(device, SERVER, SYN, FIRST))]
    while flight:
        for s in exchange(t, *flight.pop(0)):
            if (s.vni, s.flags, s.ack) == (TENANTS, SYN | ACK, FIRST + 1):
                return True
            if (s.vni, s.flags) == (OUTSIDE, SYN):
                flight.append((OUTSIDE, tcp(s.dst, s.src, SYN | ACK, 2_000_000_000, s.seq + 1)))
            elif s.flags & ACK and not s.flags & RST:
                flight.append((s.vni, tcp(s.dst, s.src, RST, s.ack)))
    return False


@case("handshake:same-number", "N58", 15, "same-first-number", SLEEPS)
def same_number() -> None:
    """A device loses power, and then connects again from the same port and the same initial sequence number."""
    with Tier() as t:
        hung = 0
        for device in map(tenant, range(1, 6)):
            talk_and_lose_power(t, device)
            hung += not any(is_answered(t, device) for _ in range(8))
        expect(hung == 0, f"{hung} of 5 devices had no answer to eight SYNs")


@case("handshake:third-answer", "B16", 8, "third-answer", SLEEPS)
def third_answer() -> None:
    """A stateless server answers each SYN from a new number, and the first two answers are lost beyond the tier."""
    with Tier() as t:
        have_passed = []
        for n in range(6):
            [syn] = exchange(t, TENANTS, tcp(tenant(1), SERVER, SYN, FIRST))
            answer = tcp(SERVER, syn.src, SYN | ACK, 500_000_000 * n + 7, FIRST + 1)
            have_passed.append(bool(passed(exchange(t, OUTSIDE, answer), TENANTS)))
        require(have_passed[0], "the first answer did not pass")
        expect(any(have_passed[2:]), f"the answers that passed: {have_passed}")

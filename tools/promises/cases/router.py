"""Rescales behind a next hop that forwards every packet at once, but treats pings as a hardware router does."""

from time import sleep

from rig.fleet import CONTROL, EDGE, EVERY_CASE, Fleet, Load, numbered
from rig.verdicts import ALONE, case, expect, require

SIZES = 5, 3, 5, 3


def fleet_behind(router: str) -> Fleet:
    fleet = Fleet(CONTROL + numbered("switch", 3) + numbered("instance", 5), workers=4)
    fleet.up(3, Load(8000, 4000, 500), edge_flags=router)
    sleep(5)
    return fleet


def rescale(fleet: Fleet, longest_delay: float) -> list[str]:
    """Grows and shrinks the tier, judges every packet, and returns what the commands said."""
    began, scales = fleet.mark("the rescales begin"), []
    for size in SIZES:
        scales.append(fleet.ferry(f"scale {size}"))
        sleep(2)
    ended = fleet.mark("the rescales are over")
    record = fleet.finish()
    codes = [code for code, _ in scales]
    expect(not any(codes), f"the scales exit with {codes}", "D30")
    record.expect_no_reset("B1", but_on=[])
    record.expect_no_loss("B8", but_by=[])
    seconds = record.between(began, ended - 1)
    slowest, late = max(second.slowest for second in seconds), max(second.timer_late for second in seconds)
    require(slowest <= longest_delay or late < 0.02, f"the cores were full: the edge's timer was {late:.3f} s late")
    expect(slowest <= longest_delay, f"the slowest packet took {slowest * 1000:.1f} ms", "B14 D30")
    return [said for _, said in scales]


@case("router", f"{EVERY_CASE} B1 B14 D30", 60, "late-answer", load=ALONE, router="-ping-limit 100")
@case("router:prompt", f"{EVERY_CASE} B1 B14 D30", 30, load=ALONE, router="")
@case("router:busy", f"{EVERY_CASE} B1 B14 D30", 90, "late-answer", load=ALONE, router="-ping-jitter 100ms")
def in_time(router: str) -> None:
    """A router that answers some pings in time has no packet delayed by over 50 ms, and none reordered."""
    said = rescale(fleet_behind(router), longest_delay=0.05)
    unconfirmed = sum("unconfirmed" in each for each in said)
    expect(unconfirmed == 0, f"{unconfirmed} scales released a move without an answer", "D30")


@case("router:late", f"{EVERY_CASE} B1 B14 D30", 35, load=ALONE)
def always_late() -> None:
    """If it takes 80 ms over every ping, each operation says so first, and packets wait for no more than the answer."""
    said = rescale(fleet_behind("-ping-delay 80ms"), longest_delay=0.1)
    warned = sum(each.startswith(f"warning: pings to next hop {EDGE}") for each in said)
    expect(warned == len(SIZES), f"{warned} of {len(SIZES)} scales began with a warning", "D30")

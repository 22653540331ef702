"""What the program in edge/ sent and got back in a fleet case, and the verdicts on it. All times are Unix times."""

import collections
import dataclasses
import math
from typing import Any

from .verdicts import expect, note, require

ROWS_OF_WRONG = {
    "damaged": "D1",
    "doubled": "B8",
    "reordered": "B9",
    "remapped": "B6 B13",
    "misdelivered": "B7 D13",
    "port conflict": "B7",
}
TIMEOUT_SECONDS = {"dns": 10, "ping": 60, "udp": 120}


@dataclasses.dataclass
class Second:
    """The packets that were sent in one second, and the flows that were opened in it."""

    sent: int
    unrouted: int  # the router had no switch that was ready
    slowest: float
    timer_late: float  # if the edge's own timer was late, the cores were full and a delay says little about the tier
    opened: dict[str, int]  # by kind of flow
    refused: dict[str, int]  # those that got a reset or an ICMP error before any packet of theirs came out


@dataclasses.dataclass
class Loss:
    """A packet that never came out, of a flow that was never reset or refused."""

    at: float
    switch: int
    kind: str


@dataclasses.dataclass
class Reset:
    """A flow that got a reset or an ICMP error after a packet of it had come out."""

    at: float
    owner: int  # the host that had last sent a packet of it on
    ended_for: float  # how long before that its dialogue had ended, or 0 if it had not
    kind: str

    @property
    def had_timed_out(self) -> bool:
        return self.ended_for > TIMEOUT_SECONDS.get(self.kind, math.inf)


@dataclasses.dataclass
class Blow:
    """A fault that may take packets with it: those sent from a second before it until `seconds` after it."""

    at: float
    seconds: float
    switch: int | None = None  # if it can take only those sent to one switch

    def took(self, loss: Loss) -> bool:
        return self.at - 1 <= loss.at <= self.at + self.seconds and self.switch in (None, loss.switch)


class Record:
    def __init__(self, printed: dict[str, Any], host_of: dict[str, int]) -> None:
        self.began: float = printed["began"]
        self.host_of, self.wrong, self.overflow = host_of, printed["wrong"], printed["overflow"]
        self.seconds = [Second(**second) for second in printed["seconds"]]
        self.losses = [Loss(**loss | {"at": self.began + loss["at"]}) for loss in printed["losses"]]
        self.resets = [Reset(**reset | {"at": self.began + reset["at"]}) for reset in printed["resets"]]

    def table(self) -> str:
        return "".join(f"{number} {second}\n" for number, second in enumerate(self.seconds))

    def between(self, since: float = 0, until: float = math.inf) -> list[Second]:
        """The seconds that overlap that time."""
        seconds = [second for n, second in enumerate(self.seconds) if since < self.began + n + 1 < until + 1]
        require(any(second.sent for second in seconds), "nothing was sent in a time that is judged")
        return seconds

    def refusals(self, since: float = 0, until: float = math.inf, kind: str = "") -> tuple[int, int]:
        """How many new flows were refused, and how many there were: of one kind, or of all."""
        refused, opened = collections.Counter[str](), collections.Counter[str]()
        for second in self.between(since, until):
            refused.update(second.refused)
            opened.update(second.opened)
        return (refused[kind], opened[kind]) if kind else (refused.total(), opened.total())

    def describe(self, events: list[Loss] | list[Reset]) -> str:
        if not events:
            return "0"
        times, kinds = [event.at - self.began for event in events], collections.Counter(each.kind for each in events)
        return f"{len(events)} (from {min(times):.1f} to {max(times):.1f} s: {dict(kinds)})"

    def expect_right_answers(self) -> None:
        refused, opened = self.refusals()
        note(
            f"{sum(second.sent for second in self.seconds)} packets, and {opened} flows of which {refused} were refused"
        )
        note(f"packets lost: {self.describe(self.losses)}; flows reset: {self.describe(self.resets)}")
        for kind, rows in ROWS_OF_WRONG.items():
            expect(kind not in self.wrong, f"{kind}: {self.wrong.get(kind, 0)} times", rows)
        require(self.overflow == 0, f"the edge's own socket dropped {self.overflow} packets")

    def expect_no_loss(self, rows: str, but_by: list[Blow]) -> None:
        lost = [loss for loss in self.losses if not any(blow.took(loss) for blow in but_by)]
        expect(not lost, f"packets lost that no fault took with it: {self.describe(lost)}", rows)
        unrouted = sum(second.unrouted for second in self.seconds)
        expect(unrouted == 0, f"{unrouted} packets found no switch ready", rows)

    def expect_no_reset(self, rows: str, but_on: list[str], switch_died: float = math.inf) -> None:
        """`but_on` are the instances that died.

        Flows are kept past their timeouts while a switch is dead, and get an ICMP error when a slot gives them up.
        That is no reset, if the flow's dialogue had ended a whole timeout before."""
        hosts = {self.host_of[name] for name in but_on}
        reset = [reset for reset in self.resets if reset.owner not in hosts]
        reset = [each for each in reset if not (each.had_timed_out and each.at > switch_died)]
        expect(not reset, f"flows reset whose owner lived: {self.describe(reset)}", rows)

    def expect_no_refusal(self, rows: str) -> None:
        refused, opened = self.refusals()
        expect(refused == 0, f"{refused} of {opened} new flows were refused", rows)

    def expect_traffic_flows(self, rows: str, since: float = 0) -> None:
        """No packet waits for a second. The cases that have their cores alone judge milliseconds."""
        seconds = self.between(since)
        slowest, late = max(second.slowest for second in seconds), max(second.timer_late for second in seconds)
        expect(
            slowest < 1, f"the slowest packet took {slowest:.3f} s; the edge's own timer was {late:.3f} s late", rows
        )

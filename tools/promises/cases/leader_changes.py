"""Deadlines that must hold though the leader changes meanwhile."""

import os
import re
import signal
from time import sleep, time

from rig.faults import dropping
from rig.packets import ACK, RST, SERVER, TCP, TENANTS, tcp, tenant
from rig.tier import COORDINATORS, Tier, compiled, eventually, until
from rig.verdicts import ALONE, SLEEPS, case, expect, require


def leader(t: Tier) -> str:
    return f"coordinator-{t.json('status')['leader']}"


@case("leader:slow-clock", "N32", 50, "slow-clock-keeps-drain", SLEEPS)
def slow_clock() -> None:
    """During a drain of 15 s, a coordinator whose clock is an hour behind leads for some seconds."""
    with Tier(instances=1, spares=0) as t:
        t.must("vip drain 198.51.100.1:80 172.16.0.1:8080 --timeout 15s")
        first, shift = leader(t), t.dir / "shift"
        slow, third = (name for name in COORDINATORS if name != first)
        shift.write_text("-3600")
        t.kill(slow, third)
        t.start(slow, env={"LD_PRELOAD": compiled("clock", "-shared", "-fPIC"), "CLOCK_SHIFT": str(shift)})
        sleep(1)
        t.kill(first)
        require(eventually(lambda: t.metric(slow, r"ferry_\w*_leading")), "no new leader")
        sleep(3)
        shift.write_text("0")
        t.start(first, third)
        sleep(3)
        t.kill(slow)
        sleep(30)
        [state] = re.findall(r'address = "172.16.0.1:8080"\nweight = 1\nstate = "(\w+)"', t.config())
        expect(state == "gone", f"20 s after its deadline, under a leader with a right clock, the backend is {state}")


def first_reset(cut_after: float) -> float:
    """How long after an instance's death the first of its connections is reset."""
    with Tier(instances=2, spares=0) as t:
        require(len(t.connect(range(1, 41))) == 40, "connections do not open")
        sleep(3)
        port = t.ports("switch-0", "--coordinators")[COORDINATORS.index(leader(t))]
        with t.meanwhile(lambda n: t.send(TENANTS, tcp(tenant(1 + n % 40), SERVER, ACK, 1000, 5000)), 0.002):
            os.killpg(t.pids["instance-0"], signal.SIGKILL)
            died = time()
            until(died + cut_after)
            with dropping(f"tcp sport {port}", f"tcp dport {port}"):
                until(died + 8)
        return min((s.at - died for s in t.seen if s.proto == TCP and s.flags & RST), default=float("inf"))


@case("leader:cut-before-fence", "D43", 65, "leader-cut-before-fence", ALONE, fails="the first reset came after")
def cut_before_fence() -> None:
    """An instance dies. Just before its fence the leader loses the nodes, and keeps the log."""
    took = [round(first_reset(cut_after), 2) for cut_after in (1.8, 1.85, 1.9, 1.95)]
    expect(max(took) <= 5, f"the first reset came after {took} s")

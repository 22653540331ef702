"""One worker of an instance hangs and is failed over, while the process and its other worker go on."""

import ctypes
import os
from pathlib import Path

from rig.tier import Tier, eventually
from rig.verdicts import SLEEPS, case, expect, require

PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 0x4206, 0x4207, 0x40000000


def hang(pid: int, name: str) -> int:
    """Stops one thread, as a debugger does, and returns its id."""
    [thread] = [int(it.name) for it in Path(f"/proc/{pid}/task").iterdir() if (it / "comm").read_text().strip() == name]
    for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
        require(ctypes.CDLL(None).ptrace(request, thread, 0, 0) == 0, "the thread cannot be stopped")
    os.waitpid(thread, WAIT_FOR_THREADS)
    return thread


@case("hung-worker", "D65 N63", 65, "hung-worker", SLEEPS)
def hung_worker() -> None:
    """The operator then rotates the keys, and stops that instance."""
    with Tier(instances=3, spares=0, workers=2) as t:
        flows = t.connect(range(1, 401))
        thread = hang(t.pids["instance-2"], "worker 2.0")
        require(eventually(lambda: t.alive(flows) < 400 and len(t.syn(range(1001, 1201))) == 200), "no failover")
        code, said = t.ferry("forget --instance 2")
        expect(code == 2, f"forgetting the running instance exits with {code}: {said[-200:]}", "D65")
        code, said = t.ferry("keys rotate --wait 10s")
        expect(code == 0, f"beside a hung worker a rotation exits with {code}: {said[-200:]}", "N63")
        t.signal("TERM", "instance-2")
        # A thread that has ended with its process stays listed until its debugger has waited for it.
        has_ended = eventually(lambda: os.waitpid(thread, WAIT_FOR_THREADS | os.WNOHANG)[0] == thread, 30)
        has_exited = has_ended and eventually(lambda: not t.is_alive("instance-2"), 1)
        expect(has_exited, "whether SIGTERM ends the instance within 30 s, beside a hung worker", "D65")

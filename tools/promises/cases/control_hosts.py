"""Hosts that each have a member of the log, a coordinator and a switch are rebooted and replaced, as the documents say."""

import shutil
from time import sleep

from rig.tier import LOGS, Tier, eventually
from rig.verdicts import SLEEPS, case, expect, require


@case("control-hosts:replaced", "D76 N88", 60, "move-after-power-cut", SLEEPS)
def replaced() -> None:
    """One member's host does not return from a power cut, and is replaced at a new address."""
    with Tier() as t:
        members = t.flag("log-0", "--members").split(",")
        members[1] = f"{t.host}:15500"
        t.kill(*LOGS)
        shutil.rmtree(t.disk("log-1"))
        t.start("log-0", "log-2")
        sleep(3)
        code, _ = t.ferry(f"log-move --keys {t.keys} --members {','.join(members)}")
        t.set_flag("log-1", "--members", ",".join(members))
        t.start("log-1")
        is_ready = eventually(lambda: t.is_ready("log-1"), 15)
        expect(code == 0 and is_ready, f"log-move exits with {code}, and whether the new member is ready: {is_ready}")


@case("control-hosts:rebooted", "D69", 50, "reboot-deadlock", SLEEPS)
def rebooted() -> None:
    """The second host begins to shut down just before the first one's units have started again."""
    first, second = ([f"{kind}-{n}" for kind in ("log", "coordinator", "switch")] for n in (0, 1))
    with Tier('timing.router_hold_time = "5s"') as t:
        t.signal("TERM", *first)
        require(eventually(lambda: not any(map(t.is_alive, first))), "the first host does not shut down")
        t.signal("TERM", *second)
        sleep(1)
        t.start(*first)
        is_down = eventually(lambda: not any(map(t.is_alive, second)), 30)
        expect(is_down, f"whether the second host has shut down after 30 s; these have ended: {t.dead()}")


@case("control-hosts:stuck-member", "D90", 30, "stuck-member-green", SLEEPS)
def stuck_member() -> None:
    """The syncs of a member that does not lead the log hang. The other two carry on."""
    with Tier() as t:
        stuck = next(name for name in LOGS if "\netcd_server_is_leader 0" in t.page(name)[1])
        delay = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s"]
        t.spawn(["strace", "-f", "-qq", "-o", "/dev/null", *delay, "-p", t.family(stuck)[1]])
        is_named = eventually(lambda: f"log member {stuck[-1]} at" in t.ferry("status")[1], 20)
        sleep(4)
        lost = t.readings("coordinator", "ferry_coordinator_lost_log_members")
        expect(is_named and lost == [1, 1, 1], f"whether the status names it: {is_named}; the coordinators count {lost}")

"""Scales, drains, restarts and upgrades."""

import os
import shutil
import subprocess

from rig import *


@case("unready", "D46 D62 D90", 30, load=SLEEPS)
def unready():
    """An instance that is cut off is given no slots, and can be drained with no loss."""
    with Tier(env=BY_UDP) as t:
        flows = t.connect(range(1, 1001))
        with cut_from_switches(t, "instance-2"):
            sleep(2.5)
            code, said = t.ferry("scale 3")
            expect(code == 2, f"a spare that is cut off: {said}", "D62")
            expect("cut off" in t.must("status"), "the status says so", "D90")
        sleep(2)
        with cut_from_switches(t, "instance-0"):
            first = len(t.seen)
            t.alive(flows, wait=3)
            code, said = t.ferry("drain 0")
            sleep(2)
            got = len(passed(t.seen[first:], TENANTS))
            expect(code == 0 and got == 1000, f"{got} of 1,000 packets arrive after {said}", "D46")
    with Tier() as t:
        sleep(6)
        t.hop.delay = lambda via: None if via[1] in {own for own, _, _ in t.sockets("instance-2", "udp")} else 0
        sleep(4)
        code, said = t.ferry("scale 3")
        expect(code == 2, f"a spare that no next hop answers: {said}", "D62")


@case("cancel", "B11 D59", 15, "open-move", SLEEPS)
def cancel():
    """The drain of an instance that cannot hear the coordinators can be cancelled."""
    with Tier(spares=0) as t:
        cut = behind_relays(t, "instance-1")
        require(eventually(lambda: t.ferry("scale 2")[0] == 0), "it does not serve")
        cut()
        sleep(2)
        t.must("drain 1 --no-wait")
        began = now()
        code, said = t.ferry("cancel", limit=100)
        expect(code == 0, f"after {now() - began:.0f} s, cancel has exit code {code}: {said}")


@case("open-move", "B11 D58 D65", 50, "open-move", SLEEPS)
def open_move():
    """After a drain of an instance that cannot hear the coordinators, another can still leave on SIGTERM."""
    with Tier("slots = 48", instances=3, spares=2) as t:
        cut = behind_relays(t, "instance-1")
        t.ferry("fill 1")
        t.ferry("scale 3")
        require({0, 1} <= set(t.serving()), "instances 0 and 1 do not both serve")
        cut()
        sleep(2)
        code, said = t.ferry("drain 1", limit=60)
        expect(code is not None, f"the drain ends: {said}", "D58")
        began = now()
        t.signal("TERM", "instance-0")
        left = eventually(lambda: not t.is_alive("instance-0"), 100)
        expect(left, f"instance 0 has {'left' if left else 'not left'} after {now() - began:.1f} s", "B11 D65")


@case("autoscaler", "D63 D64", 85, load=SLEEPS)
def autoscaler():
    """An operator's scale above `--max` stands for a minute, through a change of leader, and no longer."""
    with Tier() as t:
        t.must("autoscale --min 2 --max 2")
        sleep(1)
        t.must("scale 3")
        began = now()
        t.signal("KILL", f"coordinator-{t.json('status')['leader']}")
        shrank = eventually(lambda: sleep(0.4) or len(t.serving()) < 3, 80)
        expect(now() - began > 59, f"it stood for {now() - began:.0f} s", "D64")
        expect(shrank, f"after {now() - began:.0f} s, {len(t.serving())} serve, where `--max` is 2", "D63")


@case("leaving", "D66 D68 D88", 12)
def leaving():
    """A switch that still gets packets exits in time, and `down` leaves nothing."""
    with Tier(env={"FERRY_DRAIN_TIMEOUT": "3s"}) as t:
        t.signal("TERM", "switch-0")
        sleep(0.1)
        began = now()
        expect(not t.is_ready("switch-0"), "a switch that is leaving is not ready", "D66 D88")
        while t.is_alive("switch-0") and now() < began + 20:
            t.ask([1])
        expect(2.5 < now() - began < 13, f"it keeps getting packets, and exits after {now() - began:.1f} s", "D66")
        t.signal("STOP", "instance-0", "log-1", "switch-1")
        code, said = t.ferry("down")
        left = len(t.dead()) < len(t.pids) or str(t.dir) in subprocess.getoutput("ps -eo args | grep etcd")
        expect(
            code == 0 and not left and not (t.dir / ".ferry").exists(), f"with frozen nodes, down says: {said}", "D68"
        )


@case("down-elsewhere", "D68", 1, "down-deletes-keys", SLEEPS, 1)
def down_elsewhere():
    """`ferry down` spares a folder that has a real tier's keys, and some other program's layout.json."""
    t = Nodes()
    t.must("keys site/keys --hosts 10.0.0.1")
    (t.dir / "site/layout.json").write_text("{}")
    said = t.ferry("down --dir site")[1]
    expect((t.dir / "site/keys").exists() and (t.dir / "site/layout.json").exists(), said)


@case("restarts", "B4 D47", 50)
def restarts():
    """An instance may return with other workers or another address. A second process with a live id harms nothing."""
    lives = (
        ("TERM", 1, 15000),
        ("TERM", 3, 15010),
        ("KILL", 1, 15010),
        ("KILL", 4, 15020),
        ("KILL", 2, 15030),
        ("KILL", 3, 15030),
    )
    with Tier(workers=2) as t:
        for life, (how, workers, port) in enumerate(lives, 1):
            t.signal(how, "instance-0")
            sleep(0.5)
            t.set_flag("instance-0", "--workers", workers)
            t.set_flag("instance-0", "--listen", f"{t.host}:{port}")
            t.start("instance-0")
            sleep(4)
            flows = t.connect(range(1000 * life, 1000 * life + 300))
            code, said = t.ferry("scale 3")
            is_back = code == 0 and t.json("status")["instances"][0]["workers"] == workers
            expect(
                is_back and t.alive(flows) == 300,
                f"after SIG{how}, {workers} workers at {port}: {said.splitlines()[0]}",
                "D47",
            )
        for name, flags in ("instance-1", ["--listen", "--metrics"]), ("switch-0", ["--listen", "--edge", "--metrics"]):
            for n, flag in enumerate(flags):
                t.set_flag(name, flag, f"{t.host}:{15100 + 10 * n + 50 * len(flags)}")
            t.start(name)
            sleep(5)
            before, codes = t.alive(flows), [t.ferry(line)[0] for line in ("scale 2", "scale 3", "audit")]
            expect(
                before == t.alive(flows) == 300 and codes == [0, 0, 0], f"a second {name} harms no flow: {codes}", "B4"
            )


@case("roll", "D65 D67", 25)
def roll():
    """`ferry roll` stops at a failure, carries on, and replaces every instance with no packet lost."""
    restart = "test -e mended -o $FERRY_INSTANCE != 1 && touch restart-$FERRY_INSTANCE"

    def supervise(_):
        for asked in t.dir.glob("restart-*"):
            asked.unlink()
            name = asked.name.replace("restart", "instance")
            t.signal("TERM", name)
            require(eventually(lambda: not t.is_alive(name)), f"{name} does not exit")
            t.start(name)
            replaced.append(name)

    with Tier() as t:
        traffic, replaced = Traffic(t), []
        with t.meanwhile(supervise, 0.1), t.meanwhile(lambda _: traffic.run(0.2), 0):
            code, said = t.ferry("roll --restart", restart)
            expect(code == 1 and "instance-1" not in replaced, f"with a restart that fails: {said[-150:]}", "D67")
            (t.dir / "mended").touch()
            code, said = t.ferry("roll --resume --restart", restart)
            expect(code == 0, f"resumed: {said[-150:]}", "D67")
        expect(len(set(replaced)) == len(replaced) == 3 and len(t.serving()) == 2, f"it replaced {replaced}", "D67")
        traffic.judge()


@case("forget", "D32 D54 D55", 40, load=SLEEPS)
def forget():
    """A dead switch is forgotten, and returns at another address. Workers keep their leases throughout."""
    with Tier() as t:
        traffic = Traffic(t, switches=2)
        with t.meanwhile(lambda _: traffic.run(0.2, gap=0.1), 0):
            t.kill("switch-2")
            with frozen(t, *COORDINATORS):
                sleep(10)
            expect(eventually(lambda: t.ferry("forget 2")[0] == 0), "it can be forgotten", "D55")
            code, said = t.ferry("config add-public 203.0.113.2 --wait 5s")
            expect(code == 0, f"nothing waits for it: {said}", "D55")
            t.set_flag("switch-2", "--listen", f"{t.host}:15000")
            t.start("switch-2")
            expect(eventually(lambda: t.is_ready("switch-2")), "it joins from another address", "D54 D55")
            with frozen(t, *COORDINATORS):
                sleep(10)
        traffic.judge()
        expect(len(t.ask(range(1001, 1101), switch=2)) == 100, "and carries new flows", "D54 D55")


@case("leaderless-switch", "D32 D54", 15, load=SLEEPS)
def leaderless_switch():
    """A switch that is restarted while no coordinator runs carries its traffic again."""
    with Tier() as t:
        flows = t.connect(range(1, 201))
        with frozen(t, *COORDINATORS):
            t.kill("switch-2")
            t.start("switch-2")
            sleep(5)
            got = t.alive(flows, switch=2, wait=2)
            expect(got == 200, f"5 s later, {got} of 200 packets pass through it")


def expect_shut_out(t: Tier, flows: dict, program: str) -> None:
    """One of two instances is restarted with a program that lacks the tier's format, and the other is told to stop."""
    t.signal("TERM", "instance-0")
    require(eventually(lambda: not t.is_alive("instance-0"), 20), "the instance does not leave")
    t.output("instance-0").write_text("")
    t.start("instance-0", program=program)
    expect(not eventually(lambda: t.is_ready("instance-0"), 10), "an instance of other formats does not join", "D74")
    expect("format" in t.output("instance-0").read_text(), "and its log speaks of formats", "D69")
    t.signal("TERM", "instance-1")
    sleep(10)
    expect(t.ask(flows) == flows, "the last instance keeps serving after SIGTERM", "D69")


@case("upgrade", "D69 D74 D78 D104", 70, load=SLEEPS, needs_old=True)
def upgrade():
    """A program that lacks the tier's format is refused before it harms a flow. The old backup can be restored.

    Before format 7 that is the new program. From then on it is the old one, once the upgrade is finalized."""
    new, etcd = os.environ["FERRY"], {"FERRY_ETCD": os.environ["FERRY_ETCD"]}
    with Tier(spares=0, program=os.environ["OLD_FERRY"], env={"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}) as t:
        flows = t.ask(range(1, 201))
        require(len(flows) == 200 and t.on_log("backup old")[0] == 0, "the old tier does not work")

        if t.json("status").get("format", 0) < 7:
            code, said = t.ferry("roll --join-within 5s --restart", "touch restarted", program=new)
            expect(
                code == 2 and not (t.dir / "restarted").exists() and "format" in said,
                f"the new `roll`: {code} {said}",
                "D69",
            )
            expect_shut_out(t, flows, new)
        else:
            for name in [*COORDINATORS, *SWITCHES, "instance-0", "instance-1"]:
                t.signal("TERM", name)
                require(eventually(lambda: not t.is_alive(name), 60), f"the old {name} does not leave")
                t.start(name, program=new)
                expect(eventually(lambda: t.is_ready(name)), f"whether the new {name} joins", "D104")
            expect(eventually(lambda: t.ferry("upgrade finalize", program=new)[0] == 0), "it is finalized", "D104")
            expect(t.ask(flows) == flows, "whether every flow has kept its mapping", "D104")
            expect_shut_out(t, flows, t.program)

        t.kill(*LOGS, *COORDINATORS)
        for name in LOGS:
            shutil.rmtree(t.disk(name))
        t.start(*LOGS, env=etcd, program=new)
        code, said = t.on_log("restore old", program=new)
        expect(code == 0, f"the new `restore` of the old backup: {said}", "D78")


@case("upgrade:by-restarts", "D69 D104", 55, load=SLEEPS, needs_old=True)
def upgrade_by_restarts():
    """An upgrade that restarts one instance at a time, with no spare, keeps every flow."""
    old = {"program": os.environ["OLD_FERRY"], "env": {"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}}
    with Tier(**old) as t:
        if t.json("status").get("format", 0) < 7:
            note("the old program has a format before 7, from which nothing is promised, so the new one replaces itself")
            old = {}
    with Tier(spares=0, **old) as t:
        require(len(flows := t.ask(range(1, 201))) == 200, "the old tier does not work")
        for name in "instance-0", "instance-1":
            t.signal("TERM", name)
            if not eventually(lambda: not t.is_alive(name), 20):
                t.kill(name)  # as systemd does after five minutes
            t.start(name, program=os.environ["FERRY"])
            note(f"the new {name} is ready: {eventually(lambda: t.is_ready(name), 10)}")
        kept = len(t.ask(flows).items() & flows.items())
        expect(kept == 200, f"{kept} of 200 flows pass afterwards")


@case("upgrade:migration", "D69 D104", 30, load=SLEEPS, needs_old=True)
def upgrade_by_migration():
    """Every node is stopped, and started with the new program on the same disks. The tier is as it was configured."""
    with Tier(program=os.environ["OLD_FERRY"], env={"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}) as t:
        t.must("config add-vip 198.51.100.7:80 172.16.0.7:8080")
        t.must("scale 3")
        old, operations = t.connect(range(1, 201)), [each["goal"] for each in t.json("history")["operations"]]
        t.kill(*t.pids)
        t.program = os.environ["FERRY"]
        t.env |= {"FERRY_ETCD": os.environ["FERRY_ETCD"], "HOME": str(t.dir)}  # the old lines have no --state-dir
        t.start(*t.pids)
        expect(eventually(lambda: len(t.connect(range(1001, 1201))) == 200, 60), "whether it takes new connections")
        expect(eventually(lambda: len(t.serving()) == 3), f"three served, and now these do: {t.serving()}")
        expect("198.51.100.7:80" in t.config(), "whether it has kept its configuration")
        kept = [each["goal"] for each in t.json("history")["operations"]][: len(operations)]
        expect(kept == operations, f"its history was {operations}, and begins with {kept}")
        passing = sum(not s.flags & RST for s in t.burst(TENANTS, (tcp(tenant(n), SERVER, ACK, 1000, 5000) for n in old)))
        expect(passing == 0, f"{passing} of the old connections go on under new mappings")

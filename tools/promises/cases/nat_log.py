"""`ferry who` is right, or says that it is not sure."""

import os
import re
import shutil
import time

from rig import *

# The questions and the logs go by one host's clock.
NAT_LOG = {"FERRY_NAT_LOG": "nat", "FERRY_CLOCK_ERROR": "0s"}


def who(t, public, at, folder="nat"):
    utc = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(at)) + f".{int(at % 1 * 1000):03}Z"
    return t.ferry(f"who {public[0]}:{public[1]} --at {utc} --nat-log {folder}")


def examine(t, questions, folder="nat"):
    """A question is a public address, a time, and the tenant that had it or None. Counts wrong and unsure answers."""
    wrong = unsure = 0
    for public, at, n in questions:
        code, said = who(t, public, at, folder)
        is_right = code == 0 and f"from {tenant(n)[0]}:" in said if n else code == 1
        wrong, unsure = wrong + (code != 3 and not is_right), unsure + (code == 3)
    return wrong, unsure


def harms(whole):
    lines = whole.splitlines(True)
    flow = next((n for n, line in enumerate(lines) if "10.0." in line), 0)
    return {
        "missing": None,
        "empty": "",
        "half copied": whole[: len(whole) // 2],
        "without its first half": "".join(lines[len(lines) // 2 :]),
        "with a flow's line garbled": "".join([*lines[:flow], "\0" * 50 + "\n", *lines[flow + 1 :]]),
        "without a flow's line": "".join(lines[:flow] + lines[flow + 1 :]),
        "with a digit changed": whole.replace("10.0.0.1:", "10.0.0.9:"),
    }


@case("nat-log", "D86 D87", 35, "who-damaged")
def nat_log():
    """Flows open on one instance and end on the next. Then files go missing, or are cut short or damaged."""
    settings = 'timeouts = { udp = "2s", dns_ntp = "2s", port_hold_down = "2s" }'
    with Tier(settings, instances=1, spares=2, env=NAT_LOG) as t:
        questions = []
        for turn in range(4):
            began, flows = now(), t.ask(range(1 + 100 * turn, 5 + 100 * turn))
            questions += [(public, now(), n) for n, public in flows.items()]
            owner = t.serving()[0]
            t.must("scale 2")
            t.must(f"drain {owner}")
            questions += [(public, now(), n) for n, public in flows.items()]
            require(now() < began + 1.9, "the flows may have ended before they had moved")
            sleep(3.2)
            questions += [(public, now(), None) for public in flows.values()]
        sleep(2)
        files = sorted(path.relative_to(t.dir / "nat") for path in (t.dir / "nat").rglob("*") if path.is_file())
        require(len(questions) == 48 and files, "flows did not open")
        wrong, unsure = examine(t, questions)
        expect(wrong == unsure == 0, f"48 questions to {len(files)} whole files: {wrong} wrong, {unsure} unsure")
        for n, file in enumerate(files):
            for what, text in harms((t.dir / "nat" / file).read_text()).items():
                copy = shutil.copytree(t.dir / "nat", t.dir / "copy", dirs_exist_ok=True) / file
                copy.unlink() if text is None else copy.write_text(text)
                wrong, unsure = examine(t, questions, "copy")
                expect(wrong == 0, f"file {n} {what}: {wrong} wrong, {unsure} unsure", "D86")


@case("clock", "D86", 22, "who-clock", SLEEPS)
def clock():
    """An instance's clock is an hour ahead for half a second, and is right ever after."""
    settings = 'slots = 1\ntimeouts = { udp = "1s", dns_ntp = "1s", port_hold_down = "0s" }'
    with Tier(settings, instances=1, spares=0, env=NAT_LOG) as t:
        shift = t.dir / "shift"
        shift.write_text("0")
        t.kill("instance-0")
        t.start("instance-0", env={"LD_PRELOAD": compiled("clock", "-shared", "-fPIC"), "CLOCK_SHIFT": str(shift)})
        sleep(6)
        ended = t.ask([1], wait=0.1)[1]
        shift.write_text("3600")
        sleep(0.5)
        shift.write_text("0")
        sleep(4)
        live, at = t.ask([2], wait=0.1)[2], now()
        sleep(4)
        expect(examine(t, [(live, at, 2)])[0] == 0, f"of a flow that lived: {who(t, live, at)}")
        expect(examine(t, [(ended, at, None)])[0] == 0, f"of one that had ended over 3 s before: {who(t, ended, at)}")


@case("nat-log:stuck-disk", "D87", 20, is_full=False, waits=True)
@case("nat-log:full-disk", "D87", 20, is_full=True, waits=True)
@case("nat-log:stuck-disk-no-wait", "D87", 20, is_full=False, waits=False)
@case("nat-log:full-disk-no-wait", "D87", 20, is_full=True, waits=False)
def bad_disk(is_full, waits):
    """For a while the NAT log's disk is full, or its writes hang. A new flow is logged or refused, and open ones go on.

    If new flows do not wait for the log, none is refused, and what is not written is counted."""

    def files():
        return [path for path in (t.dir / "nat").rglob("*") if path.is_file()]

    def written():
        return sum(path.read_text().count("10.1.") for path in files())

    t = Tier(public=None, instances=1, spares=0, env=NAT_LOG | ({} if waits else {"FERRY_NAT_LOG_WAIT": "false"}))
    shell(f"mkdir {t.dir}/nat; mount -t tmpfs -o size={'256k' if is_full else '100m'} none {t.dir}/nat")
    with t:
        before = t.ask(range(1, 11))
        if not is_full:
            aim = ["-e", "inject=write,writev,pwrite64:delay_enter=60s", *(f"-P{path}" for path in files())]
            tracer = t.spawn(["strace", "-qq", "-f", "-o", "/dev/null", *aim, "-p", t.pids["instance-0"]])
            sleep(1)
        flows = (udp((f"10.1.0.{n % 200}", 1024 + n // 200), SERVER) for n in range(100000))
        out = t.burst(TENANTS, flows, wait=3)
        opened, refused = len(passed(out, OUTSIDE)), t.metric("instance", 'ferry_worker_refused_total.*"nat_log_stalled"')
        require(written() < 10000, "the disk kept up")
        if waits:
            expect(opened <= written(), f"{opened} flows open, and {written()} are on the disk")
            expect(opened + refused == 100000, f"{refused} of the other {100000 - opened} are refused")
        else:
            expect(opened == 100000, f"{opened} of 100,000 flows open")
        expect(len(before) == 10 and t.ask(range(1, 11)) == before, "ten open flows go on")
        shell(f"mount -o remount,size=100m {t.dir}/nat") if is_full else tracer.kill()
        sleep(4)
        counted = t.metric("instance", "ferry_worker_nat_log_lost_total")
        is_whole = counted == 0 if waits else written() + counted >= 100000
        expect(is_whole, f"afterwards {written()} are written, and {counted} counted as lost")
        expect(len(t.ask(range(11, 21))) == 10, "ten new flows open")


@case("nat-log:upgrade", "D87 D104", 70, needs_old=True)
def upgrade():
    """Flows keep opening while slots move between old and new instances, and after the upgrade is finalized."""
    new, env = os.environ["FERRY"], NAT_LOG | {"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}

    def open_flow(n):
        for turn in range(3):
            t.send(TENANTS, udp(tenant(n + 1), (SERVER[0], 9000 + n % 50), 3 * n + turn))

    def move_slots():
        for size in 3, 1, 2:
            t.must(f"scale {size}")

    with Tier(public=None, program=os.environ["OLD_FERRY"], env=env) as t:
        with t.meanwhile(open_flow, 0.001) as flows:
            for name in ["instance-0", *COORDINATORS, "instance-1", "instance-2"]:
                t.signal("TERM", name)
                require(eventually(lambda: not t.is_alive(name), 60), f"the old {name} does not leave")
                t.start(name, program=new)
                require(eventually(lambda: t.is_ready(name)), f"the new {name} does not join")
                sleep(2)
                if name.startswith("instance"):
                    move_slots()
        # The host sends to one switch alone, so it is silent while the switches restart.
        sleep(1)
        for name in SWITCHES:
            t.signal("TERM", name)
            require(eventually(lambda: not t.is_alive(name), 60), f"the old {name} does not leave")
            t.start(name, program=new)
            require(eventually(lambda: t.is_ready(name)), f"the new {name} does not join")
        with t.meanwhile(lambda n: open_flow(len(flows) + n), 0.001) as more:
            require(eventually(lambda: t.ferry("upgrade finalize", program=new)[0] == 0), "it is not finalized")
            for _ in range(5):
                move_slots()
        sleep(1)
        out, sent = passed(t.seen, OUTSIDE, UDP), 3 * (len(flows) + len(more))
        numbers, refused = [s.number for s in out], len(passed(t.seen, TENANTS))
        is_slow = any("a sync of the NAT log" in t.output(f"instance-{n}").read_text() for n in range(3))
        counts = f"{len(numbers)} of {sent} packets come out, and {refused} are refused"
        expect(len(set(numbers)) == len(numbers) == sent - refused, counts)
        expect(sorted(numbers, key=lambda n: n // 3) == sorted(numbers), "whether each flow's are in order")
        text = "".join(path.read_text() for path in (t.dir / "nat").iterdir())
        logged = set(re.findall(r'"mapping":"([^"]*)"', text))
        missing = sum("%s:%d" % s.src not in logged for s in out)
        expect(missing == 0, f"{missing} left with a port that is not in the log", "D87")
        require(not (refused and is_slow), "this machine's disk has stalled, so flows were rightly refused")
        expect(refused == 0, counts)
        note(f"moves took {text.count('still_open')} flows along that were waiting for the log")


@case("nat-log:filled-by-one-host", "B16", 20, "tenant-fills-nat-log", fails="of another host's")
def filled_by_one_host() -> None:
    """One host opens flows as fast as it can, until the NAT log's disk is full."""
    t = Tier(public=None, instances=1, spares=0, env=NAT_LOG)
    shell(f"mkdir {t.dir}/nat; mount -t tmpfs -o size=2m none {t.dir}/nat")
    with t:
        require(len(t.ask(range(1, 11))) == 10, "no flow opens at rest")
        t.burst(TENANTS, (udp(("10.1.0.1", 1024 + n), SERVER) for n in range(30000)), wait=3)
        opened = len(t.ask(range(11, 21), wait=1))
        expect(opened == 10, f"{opened} of another host's 10 new flows open")

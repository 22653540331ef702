"""The log's disks, large logs, backups and restores."""

import os
import random
import re
import shutil

from rig import *

# How the log stores the backend 172.16.0.2:8080 and a timeout of 2h 4m, and each with one bit turned.
BACKEND = bytes([172, 16, 0, 2, 0xCD, 0x1F, 0x90]), bytes([172, 16, 0, 3, 0xCD, 0x1F, 0x90])
TIMEOUT = b"\xa52h 4m", b"\xa52h 4o"


def many_vips(count):
    def one(n):
        return vip(f"198.18.{n >> 8}.{n & 255}:443", *(f"172.{16 + b}.{n >> 8}.{n & 255}:8080" for b in range(8)))

    return "".join(map(one, range(count)))


def database(t, name):
    return t.disk(name) / "member/snap/db"


def turn_a_bit(t, good, bad):
    """In the database of the member that leads, whose name it returns."""
    sleep(12)  # until etcd has written it
    leader = next(name for name in LOGS if "etcd_server_is_leader 1" in t.page(name)[1])
    with open(database(t, leader), "r+b") as file:
        places = [found.start() for found in re.finditer(re.escape(good), file.read())]
        require(places, "the database does not have those bytes")
        for place in places:
            file.seek(place)
            file.write(bad)
    return leader


def lose_the_log(t):
    t.kill(*LOGS)
    for name in LOGS:
        shutil.rmtree(t.disk(name))
    t.start(*LOGS)


def damage(path, how):
    size = min(path.stat().st_size, 40000)
    with open(path, "r+b") as file:
        if how == "cut short":
            file.truncate(size // 3)
        else:
            file.seek(size // 4)
            file.write(random.randbytes(size // 2) if how == "garbled" else bytes(size // 2))


@case("disks", "D75 D77 D78", 60)
def disks():
    """A member returns on a damaged disk, a rewound log is not led, and a backup is restored at other addresses."""
    harms = (
        (".wal", "garbled"),
        ("db", "garbled"),
        ("db", "cut short"),
        (".wal", "cut short"),
        ("", "garbled"),
        ("db", "zeroed"),
    )

    def is_back(name):
        if not t.is_alive(name):  # as systemd would
            t.start(name)
        return t.is_ready(name)

    with Tier() as t:
        t.kill(*LOGS)
        for name in LOGS:
            shutil.copytree(t.disk(name), t.dir / name)
        t.start(*LOGS)
        t.must("status")
        for n, (ending, how) in enumerate(harms):
            t.ferry(f"scale {1 + n % 3}")
            t.kill(name := LOGS[n % 3])
            for path in filter(os.path.isfile, t.disk(name).rglob("*" + ending)):
                damage(path, how)
            began = now()
            back = eventually(lambda: is_back(name), 40)
            expect(back, f"with '*{ending}' {how}, a member is back after {now() - began:.1f} s", "D75")
        expect(len(t.json("history")["operations"]) == 7, "the log has every operation", "D75")

        t.kill(*LOGS)
        for name in LOGS:
            shutil.rmtree(t.disk(name))
            (t.dir / name).rename(t.disk(name))
        t.start(*LOGS)
        sleep(8)
        code, said = t.ferry("scale 1 --patience 3s")
        expect(code not in (0, None), f"a rewound log: {said[:200]}", "D77")

        expect(t.on_log("backup saved")[0] == 0, "it can be backed up", "D78")
        t.kill(*LOGS, *COORDINATORS)
        for name in LOGS:
            shutil.rmtree(t.disk(name))
        for name in LOGS + COORDINATORS:
            t.lines[name] = [word.replace(":1401", ":1501") for word in t.lines[name]]
        t.start(*LOGS, *COORDINATORS)
        code, said = t.on_log("restore saved")
        t.must("confirm --backup")
        sleep(8)
        serves = code == 0 and len(t.connect(range(1, 101))) == 100 and len(t.serving()) == 2
        expect(serves, f"restored at other addresses, it serves with the backup's size: {said}", "D78")


@case("rot", "D75", 35, "damaged-disk", SLEEPS, bits=BACKEND)
@case("rot:timeout", "D75", 35, "damaged-disk", SLEEPS, bits=TIMEOUT)
def rot(bits):
    """One bit turns in one member's database. The runbook's restart of one host at a time does not spread it."""
    with Tier(instances=1, vips=vip("198.51.100.1:80", "172.16.0.2:8080")) as t:
        logged = t.must("config")
        leader = turn_a_bit(t, *bits)
        for member in sorted(LOGS, key=lambda name: name == leader):
            host = member, member.replace("log", "coordinator")
            t.kill(*host)
            t.start(*host)
            note(f"{host} restarted, and are ready: {[eventually(lambda: t.is_ready(name), 10) for name in host]}")
        damaged = [name for name in LOGS if bits[1] in database(t, name).read_bytes()]
        expect(len(damaged) <= 1, f"the damage is on {damaged}")
        code, said = t.ferry("config --patience 10s")
        expect(
            said == logged,
            f"`ferry config` exits with {code}, and gives {'what was logged' if said == logged else said[-200:]}",
        )


@case("bad-backup", "D78", 30, "damaged-disk", SLEEPS)
def bad_backup():
    """The log's leader has one wrong bit in its snapshot. A backup that is called saved can be restored."""
    with Tier(instances=1, spares=0) as t:
        for n in range(1030):
            t.api("POST", "/v1/cancel", key=f"filler-{n}")
        turn_a_bit(t, *TIMEOUT)
        saved = t.on_log("backup saved")
        lose_the_log(t)
        restored = t.on_log("restore saved")
        expect(saved[0] not in (0, None) or restored[0] == 0, f"backup: {saved}; restore: {restored}")


@case("read-only", "D76", 10, "read-only-disk", SLEEPS)
def read_only():
    """All three members lose power, and one's disk comes back read-only."""
    with Tier(instances=1) as t:
        t.kill(*LOGS)
        disk = t.disk("log-2")
        shell(f"mount --bind {disk} {disk}; mount -o remount,ro,bind {disk}")
        t.start(*LOGS)
        code, said = t.ferry("status --patience 60s")
        expect(code == 0, f"status: {said[:120]}")


@case("slow-restore", "D78", 15, "slow-restore", SLEEPS)
def slow_restore():
    """The runbook's restore, with the coordinators up, over 10 Mbit/s and a round trip of 20 ms."""
    with Tier(public=["203.0.112.0/23"], vips=many_vips(2000), spares=0) as t:
        require(t.on_log("backup saved")[0] == 0, "no backup")
        lose_the_log(t)
        require(
            eventually(lambda: "log is lost" in t.ferry("status")[1]), "the status does not say that the log is lost"
        )
        for port in t.ports("coordinator-0", "--log"):
            Relay(t.host, port, delay=lambda: 0.01, rate=1250000)
        began = now()
        code, said = t.on_log("restore saved", Relay.SHIFT, limit=60)
        expect(code == 0, f"after {now() - began:.1f} s, restore has exit code {code}: {said}")


@case("big-log", "D56 D78", 300, "big-log")
def big_log():
    """After 1,000 changes among 4,096 VIPs, the log can be read over links of 1 Gbit/s."""
    with Tier("switches = 1", vips=many_vips(4096), instances=1, spares=0) as t:
        config = t.api("GET", "/v1/config")[1]
        for n in range(1000):
            config["vips"][0]["backends"][0]["weight"] = 2 + n
            t.api("PUT", "/v1/config", {"config": config})
        require(t.api("GET", "/v1/config")[1] == config, "the changes were not made")
        note(f"the database has {database(t, 'log-0').stat().st_size >> 20} MB")
        narrow(1000, *(f"sport {port}" for port in t.ports("coordinator-0", "--log")), burst="1mb")
        code, said = t.on_log("backup saved")
        expect(code == 0, f"backup: {said}", "D78")
        t.kill(*COORDINATORS)
        t.start(*COORDINATORS)
        code, said = t.ferry("status --patience 40s")
        expect(code == 0, f"after the coordinators have restarted: {said[:70]}", "D56")


@case("catch-up", "D92", 50, "endless-catch-up")
def catch_up():
    """A switch that has missed 70 changes among 4,096 VIPs catches up."""

    def lag():
        status = t.json("status")
        return status["version"] - status["switches"][2]["version"]

    with Tier(vips=many_vips(4096), instances=1) as t:
        cut = behind_relays(t, "switch-2")
        cut()
        for n in range(70):
            t.ferry(f"config add-backend 198.18.0.0:443 172.16.0.0:8080 --weight {2 + n} --wait 0s")
        require(lag() >= 70, "the changes were not made")
        cut(False)
        expect(eventually(lambda: lag() == 0), f"within 30 s of the cut's end, it lacks {lag()} versions")


@case("lost-log", "D32 D79 D80 D85", 30, load=SLEEPS)
def lost_log():
    """A tier whose log is lost goes on serving. One that is founded beside it deals out no slot, and says why."""
    with Tier() as t:
        flows = t.connect(range(1, 201))
        require(t.on_log("backup saved")[0] == 0, "no backup")
        code, said = t.on_log("restore saved")
        expect(code not in (0, None) and t.alive(flows) == 200, f"a restore over a live tier: {said}", "D79")
        lose_the_log(t)
        sleep(10)
        expect(
            t.alive(flows) == 200 == len(t.connect(range(1001, 1201))), "with no log, old and new flows pass", "D32 D80"
        )
        code, said = t.ferry("init ferry.toml --new")
        expect(code == 2, f"init --new: {said}", "D80")

        # The operator's word is false: only one instance has been restarted.
        t.kill("instance-2")
        t.start("instance-2")
        code, said = t.ferry("init ferry.toml --old-tier-stopped", limit=10)
        note(f"init --old-tier-stopped: {code} {said}")
        t.must("confirm")
        sleep(5)
        expect(not t.serving() and t.alive(flows) == 200, "no slot is dealt out beside the old workers", "D80")
        code, said = t.ferry("audit")
        expect(code == 1, f"audit: {code} {said[-200:]}", "D85")


@case("confirm", "N21", 60, "restored-range restore-drops-range", SLEEPS)
def confirm() -> None:
    """A range changes hands between two backups. Each restore serves only once confirmed, and then what was chosen."""

    def add(name: str, prefix: str, mac: int) -> None:
        t.must(f"tenant add {name} --vni 50 --route {prefix},{t.host}:{HOP_PORT},02:00:00:00:00:0{mac} --force")

    def opens(mac: int) -> int:
        """How many of 20 new connections from the range reach the server, in frames with this source."""
        first, base = len(t.seen), next(ports)
        for port in range(base, base + 20):
            frame = vxlan(50, tcp(("10.1.0.5", port), SERVER, SYN, 999))
            t.hop.socket.sendto(frame[:19] + bytes([mac]) + frame[20:], t.edge(port % 3))
        sleep(1)
        return len(passed(t.seen[first:], OUTSIDE, TCP))

    def restore(backup: str) -> None:
        lose_the_log(t)
        code, said = t.on_log(f"restore {backup}")
        expect(code == 0 and "ferry confirm" in said, f"restore: {code} {said}")
        sleep(6)
        expect(not t.serving() and "ferry confirm" in t.ferry("status")[1], "it waits, and the status says so")

    def serves_only(mac: int, how: str) -> None:
        t.must(f"confirm {how}")
        expect(eventually(lambda: opens(mac) == 20), f"after `confirm {how}` the chosen holder connects")
        expect(opens(15 - mac) == 0, "and the other does not")

    ports = iter(range(10000, 60000, 20))
    with Tier() as t:
        require(t.on_log("backup empty")[0] == 0, "no backup")
        add("acme", "10.1.0.0/22", 7)
        add("guest", "10.1.0.0/24", 8)
        require(t.on_log("backup with-guest")[0] == 0, "no backup")
        t.must("tenant remove guest")
        require(t.on_log("backup newest")[0] == 0, "no backup")

        restore("with-guest")
        expect(opens(7) == 20, "the old tier serves meanwhile")
        code, said = t.ferry("confirm")
        expect(code == 2 and "- tenants.guest" in said, f"with no choice: {code} {said}")
        serves_only(7, "--survivor")

        restore("empty")
        t.must("confirm --backup")
        require(eventually(t.serving), "the empty backup does not serve")
        restore("newest")
        serves_only(7, "--backup")

        # Nothing survives, so only the operator knows that the guest has left.
        nodes = [name for name in t.lines if name.startswith(("switch", "instance"))]
        t.kill(*nodes)
        for name in SWITCHES:
            shutil.rmtree(t.dir / t.flag(name, "--state-dir"))
        restore("with-guest")
        t.start(*nodes)
        sleep(8)
        expect(opens(7) == opens(8) == 0, "with no survivor, nobody passes before the confirmation")
        code, said = t.ferry("tenant remove guest")
        expect(code == 1 and "the log has the change" in said, f"before the confirmation: {code} {said}")
        serves_only(7, "")

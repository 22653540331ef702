"""Events that a large fleet meets in an ordinary week, played for minutes on a tier with every setting at its default."""

import random
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL, SIGSTOP
from time import sleep, time

from rig.fleet import CONTROL, EVERY_CASE, Fleet, Load, numbered
from rig.record import Blow
from rig.tier import eventually
from rig.verdicts import ALONE, case, expect, note, require

FAILOVER_SECONDS = 5
ROUTER_SECONDS = 2  # the edge's router leaves a dead switch within 0.7 s, if it has a core
HOLD_TIME_SECONDS = 30
in_background = ThreadPoolExecutor().submit


def hosts(switches: int, instances: int) -> list[str]:
    return CONTROL + numbered("switch", switches) + numbered("instance", instances)


def leaders_host(fleet: Fleet) -> list[str]:
    return CONTROL[fleet.status()["leader"]].split()


def expect_balanced(fleet: Fleet, when: str, fewest: int, most: int) -> None:
    serving = [each for each in fleet.status()["instances"] if each["slots"]]
    slots, flows = [each["slots"] for each in serving], [each["flows"] for each in serving]
    is_even = max(slots) <= 1.25 * sum(slots) / len(slots)
    what = f"{when}, {len(slots)} serve, with {slots} slots and {flows} flows"
    expect(fewest <= len(slots) <= most and is_even, what, "D96")


@case("fleet:blip", f"{EVERY_CASE} B16 D45 D96", 45, outage=3)
@case("fleet:long-blip", f"{EVERY_CASE} B16 D45 D96", 60, outage=20)
def blip(outage: int) -> None:
    """The links of all forty instances are down for some seconds, and no process dies."""
    fleet = Fleet(hosts(3, 40), public="203.0.113.0/27")
    fleet.up(40, Load(4000, 1000, 100))
    sleep(8)
    fleet.cut_off(*fleet.nodes("instance"))
    cut = fleet.mark("the instances are cut off")
    sleep(outage)
    fleet.heal(*fleet.nodes("instance"))
    sleep(10)
    expect_balanced(fleet, "10 s after the links are back", 40, 40)
    sleep(3)
    record = fleet.finish()
    record.expect_no_reset("D45", but_on=[])
    record.expect_no_loss("D45", but_by=[Blow(cut, 0)])
    record.expect_no_refusal("B16")


@case("fleet:short-cuts", f"{EVERY_CASE} B16 D45", 100)
def short_cuts() -> None:
    """Twenty cuts of 1.2 s: of one instance, of all instances, or of every host."""
    fleet = Fleet(hosts(3, 3))
    fleet.up(3, Load(4000, 2000, 200))
    sleep(4)
    for turn in range(1, 21):
        fleet.interrupt(1200, *fleet.nodes(["instance-0", "instance", ""][turn % 3]))
        sleep(random.uniform(3, 3.9))
    record = fleet.finish()
    record.expect_no_reset("D45", but_on=[])
    record.expect_no_loss("D45", but_by=[])
    record.expect_no_refusal("B16")


@case("fleet:flap", f"{EVERY_CASE} B12 D44 D96 D97", 95)
def flap() -> None:
    """One instance crashes every 12 s and is restarted, while two healthy spares are idle."""
    fleet = Fleet(hosts(3, 5))
    fleet.up(3, Load(8000, 3000, 300))
    fleet.must("autoscale --min 3 --max 3")
    sleep(5)
    crashes = []
    for _ in range(6):
        fleet.send(SIGKILL, "instance-0")
        crashes.append(fleet.mark("instance 0 crashes"))
        sleep(12)
    expect_balanced(fleet, "after six crashes", 3, 3)
    record = fleet.finish()
    first = sum(reset.at < crashes[1] for reset in record.resets)
    require(first > 1000, f"the first crash reset only {first} flows")
    total = len(record.resets)
    expect(total <= 1.5 * first, f"six crashes reset {total} flows, and the first alone {first}", "D97")
    record.expect_no_reset("D44", but_on=["instance-0"])
    record.expect_no_loss("B12", but_by=[Blow(crash, FAILOVER_SECONDS) for crash in crashes])


@case("fleet:short-scale", f"{EVERY_CASE} B1 B11 D96", 65)
def short_scale() -> None:
    """A scale from three to six loses a spare as it begins. Later that host returns."""
    fleet = Fleet(hosts(3, 6))
    fleet.up(3, Load(8000, 3000, 300))
    sleep(5)
    fleet.send(SIGSTOP, "instance-5")
    scale = in_background(fleet.ferry, "scale 6")
    sleep(0.2)
    fleet.power_off("instance-5")
    expect(scale.result()[0] == 1, f"with five of six, the scale exits with {scale.result()[0]}", "B11")
    expect_balanced(fleet, "when the scale has ended", 5, 5)
    fleet.power_on("instance-5")
    eventually(lambda: len(fleet.slots()) == 6, 45)  # its back-off is 30 s
    sleep(3)
    expect_balanced(fleet, "with the sixth back and nobody typing", 6, 6)
    record = fleet.finish()
    record.expect_no_reset("B1", but_on=[])
    record.expect_no_loss("B8", but_by=[])


@case("fleet:rack-rounds", f"{EVERY_CASE} B11 B12 D56 D96", 240, load=ALONE)  # its delay line needs a core
def rack_rounds() -> None:
    """Twelve times, a rack with two switches, two instances and the leader loses power just after a scale begins."""
    seed = random.randrange(10**6)
    note(f"seed {seed}")
    draw, fleet, blows = random.Random(seed), Fleet(hosts(7, 6)), []
    fleet.up(3, Load(12000, 3000, 400))
    fleet.delay_paths("1ms")
    sleep(8)
    for turn, (before, during, after) in enumerate([(3, 6, 6), (6, 2, 3)] * 6, 1):
        instances = draw.sample(fleet.nodes("instance"), 2)
        rack = leaders_host(fleet) + draw.sample(fleet.nodes("switch"), 2) + instances
        scale = in_background(fleet.ferry, f"scale {during}")
        sleep(draw.uniform(0.01, 0.2))
        fleet.power_off(*rack)
        blows.append(Blow(fleet.mark(f"round {turn}: {rack} lose power"), FAILOVER_SECONDS))
        code, said = scale.result()
        is_short = code == 2 and "instances are needed and only" in said
        expect(code in (0, 1) or is_short, f"in round {turn} the scale exits with {code}: {said}", "B11 D56")
        wanted = before if code == 2 else during  # a scale that comes after the loss is refused, for want of instances
        sleep(8)
        backed_off = {f"instance-{each['instance']}" for each in fleet.status().get("size", {}).get("back_off", [])}
        trusted = len(set(fleet.nodes("instance")) - set(instances) - backed_off)
        expect_balanced(fleet, f"in round {turn}, with the rack down", min(wanted, trusted), min(wanted, 4))
        fleet.power_on(*rack)
        expect(fleet.become_ready(*rack), f"whether the rack of round {turn} is ready within a minute", "D56")
        sleep(3)
        code = fleet.ferry(f"scale {after}")[0]
        expect(code == 0, f"in round {turn}, with the rack back, a scale exits with {code}", "B11")
        expect_balanced(fleet, f"in round {turn}, with the rack back", after, after)
        code, said = fleet.ferry("audit", quiet=True)
        expect(code == 0, f"in round {turn}: {said}", "B4")
    fleet.finish().expect_no_loss("B12", but_by=blows)


@case("fleet:rack", f"{EVERY_CASE} B12 D44 D55 D94 D96", 260, "kept-udp")
def rack() -> None:
    """A rack with two switches of seven, two instances and the leader loses power in a scale, and stays down."""
    fleet = Fleet(hosts(7, 8))
    fleet.up(4, Load(12000, 3000, 700))
    sleep(15)
    instances = ["instance-0", "instance-1"]
    nodes = leaders_host(fleet) + ["switch-5", "switch-6"] + instances
    scale = in_background(fleet.ferry, "scale 6")
    sleep(0.035)
    fleet.power_off(*nodes)
    lost = fleet.mark("the rack loses power")
    scale.result()
    sleep(190)
    expect_balanced(fleet, "with the rack down and nobody typing", 6, 6)
    noticed = fleet.mark("an operator forgets the switches")
    codes = [fleet.ferry(f"forget {switch}")[0] for switch in (5, 6)]
    sleep(20)
    fleet.power_on(*nodes)
    expect(codes == [0, 0] and fleet.become_ready(*nodes), f"forget exits with {codes}; the rack must rejoin", "D55")
    sleep(15)
    record = fleet.finish()
    refused, asked = record.refusals(lost + 50, noticed, "dns")
    expect(refused == 0, f"from 50 s after the rack was lost, {refused} of {asked} DNS queries were refused", "D94")
    record.expect_no_reset("D44", but_on=instances, switch_died=lost)
    record.expect_no_loss("B12", but_by=[Blow(lost, FAILOVER_SECONDS)])


@case("fleet:dead-switch", f"{EVERY_CASE} D52 D94", 800, "kept-udp")
def dead_switch() -> None:
    """One switch of five is dead for ten minutes, with a third of the pool in use. Other work goes on meanwhile."""
    fleet = Fleet(hosts(5, 4), public="203.0.113.0/31", instance_flags="--nat-log nat")

    def restart_an_instance() -> tuple[int, str]:
        has_left = fleet.stop("instance-0", patience=50)
        fleet.start("instance-0")
        return int(not has_left), "SIGTERM to instance 0"

    chores = {
        2: lambda: fleet.ferry("scale 4"),
        3: lambda: fleet.ferry("scale 3"),
        4: restart_an_instance,
        8: lambda: fleet.ferry("config add-public 203.0.113.8/31"),
    }
    fleet.up(3, Load(45000, 5000, 1500))
    sleep(130)
    fleet.power_off("switch-4")
    died, results = fleet.mark("switch 4 loses power"), []
    sleep(3)
    for minute in range(1, 11):
        if minute in chores:
            results.append(in_background(chores[minute]))
        sleep(59)
    fleet.power_on("switch-4")
    back = fleet.mark("switch 4 is back")
    sleep(60)
    record = fleet.finish()
    refused, opened = record.refusals(died, back)
    expect(refused < opened / 100, f"{refused} of {opened} new flows were refused while it was dead", "D94")
    for code, said in (result.result() for result in results):
        expect(code == 0, f"meanwhile, exit code {code}: {said}", "D94")
    record.expect_no_reset("D52", but_on=[], switch_died=died)
    record.expect_no_loss("D52", but_by=[Blow(died, ROUTER_SECONDS, switch=4)])


@case("fleet:bad-link", f"{EVERY_CASE} D52 D95", 90)
def bad_link() -> None:
    """For a minute, one switch and one instance cannot reach each other. All else works."""
    fleet = Fleet(hosts(3, 4))
    fleet.up(3, Load(8000, 3000, 500))
    fleet.must("autoscale --min 3 --max 4")
    sleep(5)
    fleet.break_path("switch-0", "instance-0")
    broken = fleet.mark("the path is broken")
    sleep(60)
    ready = list(map(fleet.is_ready, fleet.nodes("switch")))
    expect(ready == [False, True, True], f"with the path broken, the switches' readiness is {ready}", "D95")
    fleet.mend_paths()
    sleep(8)
    expect(fleet.is_ready("switch-0"), "whether switch 0 is ready 8 s after the path is mended", "D95")
    record = fleet.finish()
    record.expect_traffic_flows("D95", since=broken + HOLD_TIME_SECONDS)
    record.expect_no_reset("D52", but_on=[])
    record.expect_no_loss("D52", but_by=[])


@case("fleet:outage", f"{EVERY_CASE} B16 D32 D54", 230, "last-voters leaderless-switch")
def outage() -> None:
    """One host of the log is dead, and a second member restarts. With no leader, three switches of five crash in turn."""
    fleet = Fleet(hosts(5, 4))
    fleet.up(3, Load(8000, 2000, 500))
    sleep(8)
    fleet.power_off("log-2", "coordinator-2")
    sleep(8)
    fleet.ferry("scale 4")
    fleet.stop("log-1", patience=300)
    fleet.start("log-1")
    sleep(30)
    fleet.ferry("status")
    blows = []
    for switch in range(3):
        fleet.send(SIGKILL, f"switch-{switch}")
        blows.append(Blow(fleet.mark(f"switch {switch} crashes"), ROUTER_SECONDS, switch))
        sleep(20)
        expect(fleet.is_ready(f"switch-{switch}"), f"whether switch {switch} is ready 20 s after its crash", "D54")
    sleep(60)
    fleet.power_on("log-2", "coordinator-2")
    fleet.mark("the dead host is back")
    sleep(25)
    record = fleet.finish()
    record.expect_traffic_flows("D32")
    record.expect_no_reset("D32", but_on=[])
    record.expect_no_loss("D32", but_by=blows)
    record.expect_no_refusal("B16")


@case("fleet:roll", f"{EVERY_CASE} B16 D65 D66", 170)
def roll() -> None:
    """Every process is restarted in turn, and then every host is rebooted. Then a switch dies, and the restarts are repeated."""
    shared = [f"{control} switch-{n}" for n, control in enumerate(CONTROL)] + [
        "switch-3 instance-3",
        "switch-4 instance-4",
    ]
    machines = shared + numbered("instance", 3)
    fleet = Fleet(machines, workers=2)

    def restart(names: list[str], is_reboot: bool = False) -> None:
        fleet.mark(f"SIGTERM to {names}")
        has_left = fleet.stop(*names)
        if is_reboot:
            fleet.cut_off(*names)
            sleep(5)
            fleet.heal(*names)
        fleet.start(*names)
        is_back = fleet.become_ready(*names)
        expect(has_left and is_back, f"{names} left in good order: {has_left}, and are ready again: {is_back}", "D65 D66")
        sleep(1)

    def restart_each(switches: int) -> None:
        for names in fleet.nodes("instance") + CONTROL + numbered("switch", switches):
            restart(names.split())

    fleet.up(4, Load(12000, 3000, 700))
    sleep(8)
    restart_each(switches=5)
    for names in machines:
        restart(names.split(), is_reboot=True)
    fleet.kill("switch-4")
    died = fleet.mark("switch 4 dies")
    sleep(5)
    restart_each(switches=4)
    record = fleet.finish()
    record.expect_no_reset("D65 D66", but_on=[])
    record.expect_no_loss("D65 D66", but_by=[Blow(died, ROUTER_SECONDS, switch=4)])
    record.expect_no_refusal("B16")


@case("fleet:lossy", f"{EVERY_CASE} B1 D33", 200, load=ALONE)  # its delay line needs a core
def lossy() -> None:
    """The tier is rescaled again and again, on paths that take 1.5 ms and lose nothing, then 0.1%, then 1%."""
    fleet, codes = Fleet(hosts(3, 5)), []
    fleet.up(3, Load(20000, 4000, 700))
    sleep(8)
    fleet.delay_paths("1500us")
    for per_thousand in 0, 1, 10:
        fleet.lose(per_thousand)
        end = fleet.mark(f"the paths lose {per_thousand} packets in a thousand") + 60
        sleep(15)
        while time() < end:
            for size in 5, 2:
                codes.append(fleet.ferry(f"scale {size}")[0])
                sleep(0.5)
        fleet.mend_paths()
    expect(not any(codes), f"{sum(map(bool, codes))} of {len(codes)} scales failed", "D33")
    record = fleet.finish()
    record.expect_no_reset("B1", but_on=[])
    record.expect_no_loss("B8 D33", but_by=[])

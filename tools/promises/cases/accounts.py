"""What `ferry traffic` and `ferry trace` say, against what the clients sent and got."""

import collections
import itertools
import math
import random
import shutil
from time import sleep
from time import time as now

from rig.crowd import Crowd, Flow, Kind, Way
from rig.faults import behind_relays, frozen
from rig.hosts import Seen
from rig.packets import (
    DNS,
    ICMP,
    OUTSIDE,
    PUBLIC,
    RST,
    SERVER,
    SYN,
    TCP,
    TENANTS,
    VIP,
    echo,
    message,
    tcp,
    udp,
)
from rig.tier import COORDINATORS, LOGS, Tier, compiled, eventually
from rig.verdicts import case, expect, note, require

from .medley import (
    INSTANCES,
    NAT_LOG,
    SEED,
    add_tenant,
    carried,
    counted,
    folded_kinds,
    judge,
    plain_kinds,
    say,
    tier,
)


def start_again(t: Tier, name: str) -> None:
    """Once it has left."""
    require(eventually(lambda: not t.is_alive(name), 60), f"{name} does not leave")
    t.start(name)
    require(eventually(lambda: t.is_ready(name)), f"{name} does not join")


def expect_exact(t: Tier, crowd: Crowd) -> None:
    seen, said = carried(crowd), counted(t)
    expect(seen == said, f"of {seen.total()}, not counted: {dict(seen - said)}; counted too often: {dict(said - seen)}")


def account(t: Tier, tenant: str) -> dict[str, int]:
    """Its packets: those that were translated, and the others by reason."""
    for it in t.json("traffic")["accounts"]:
        if it["tenant"] == tenant:
            counts = it["counts"]
            return {"translated": counts["inbound"]["packets"] + counts["outbound"]["packets"], **counts["discarded"]}
    return {}


@case("accounts:outages", "B6 B8 N132", 60)
def outages() -> None:
    """Instances leave while the log is frozen, the leader is killed or they are cut off from it. The totals end exact."""
    dice = random.Random(SEED)
    with tier(NAT_LOG) as t:
        cut = behind_relays(t, "instance-3")
        t.must("scale 4")
        with Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED) as crowd:
            for name, fault in zip(reversed(INSTANCES), ["cut", "log", "leader", "power"]):
                say(crowd, f"{name} leaves beside: {fault}")
                if fault == "cut":
                    cut()
                    sleep(4)
                    t.signal("TERM", name)
                    sleep(2)
                    cut(False)
                elif fault == "log":
                    with frozen(t, *LOGS):
                        sleep(3)
                        t.signal("TERM", name)
                        sleep(2)
                else:
                    names = COORDINATORS + (LOGS if fault == "power" else [])
                    t.signal("TERM", name)
                    sleep(dice.random() / 10)
                    t.kill(*names)
                    t.start(*names)
                start_again(t, name)
                t.ferry("scale 4")
                sleep(2)
        judge(t, crowd, [], [], [])
        expect_exact(t, crowd)


@case("accounts:deaths", "B6 B13 N132", 50)
def deaths() -> None:
    """A death costs no more than the instance's last seconds, and no packet is counted twice."""
    with tier(NAT_LOG) as t:
        crowd, lossy = Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED), []
        with crowd, t.rescaling((4, 3), 0.5), t.meanwhile(lambda _: counted(t), 0.3) as totals:
            for is_killed in True, False:
                sleep(9)
                name, began = f"instance-{t.serving()[0]}", now()
                if is_killed:
                    t.kill(name, COORDINATORS[0])
                    t.start(name, COORDINATORS[0])
                else:
                    with frozen(t, name):
                        sleep(5)
                lossy.append((began - 1, began + 6))
            sleep(6)
        judge(t, crowd, lossy, [(lossy[0][0], math.inf)], [(lossy[0][0], math.inf)])
        falls = [earlier - later for earlier, later in itertools.pairwise(totals) if earlier - later]
        expect(not falls, f"in {len(totals)} readings, totals fell: {falls[:2]}")
        seen, said = carried(crowd), counted(t)
        expect(not said - seen, f"counted too often: {dict(said - seen)}")
        lacking = (seen - said).total() / seen.total() * (max(it.began for it in crowd.flows) - crowd.began)
        expect(lacking < 2 * 6 / 3, f"the totals lack {lacking:.1f} s of the whole tier's traffic")


@case("accounts:refusals", "B6 N132", 40, stalls=False)
@case("accounts:stalled-nat-log", "B6 D87 N132", 40, stalls=True)
def refusals(stalls: bool) -> None:
    """Each packet of a tenant at its quotas is in its account once, as translated or as discarded."""
    t = tier(NAT_LOG)
    t.env |= {"LD_PRELOAD": compiled("stall", "-shared", "-fPIC"), "STALL": str(t.dir / "stall")}
    with t:
        add_tenant(t, "shared", 11, "" if stalls else "--max-ports 1500 --max-new-flows-per-s 150")
        with Crowd(t, [Kind("shared", 11, SERVER, (PUBLIC,))], seed=SEED) as crowd, t.rescaling((4, 2, 3)):
            for name in COORDINATORS:
                sleep(3)
                t.kill(name)
                t.start(name)
                if stalls:
                    (t.dir / "stall").touch()
                sleep(2.5)
                (t.dir / "stall").unlink(missing_ok=True)
        judge(t, crowd, [], [], [(0, math.inf)])
        packets, said = [it for flow in crowd.flows for it in flow.sent], account(t, "shared")
        came, translated = sum(bool(it.came) for it in packets), said.pop("translated")
        require(came < len(packets), "nothing was refused")
        expect(came == translated, f"{came} packets came out, and {translated} count as translated")
        expect(len(packets) - came == sum(said.values()), f"{len(packets) - came} did not, and the discards are {said}")


@case("accounts:successors", "N132", 40)
def successors() -> None:
    """A new tenant starts from nothing, though it has a removed one's name or VNI, or the log has been restored."""

    def use(name: str, vni: int) -> int:
        add_tenant(t, name, vni)
        with Crowd(t, [Kind(name, vni, SERVER, (PUBLIC,), protocols=(TCP,), lives=(0,))], seed=SEED) as crowd:
            sleep(1)
        came = sum(bool(it.came) for flow in crowd.flows for it in flow.sent)
        expect(account(t, name).get("translated", 0) == came, f"{name} has carried {came} packets: {account(t, name)}")
        return came

    with tier({}) as t:
        use("first", 11)
        t.must("tenant remove first --force")
        use("first", 12)
        require(t.on_log("backup old")[0] == 0, "no backup")
        use("second", 13)
        t.kill(*LOGS)
        for name in LOGS:
            shutil.rmtree(t.disk(name))
        t.start(*LOGS)
        note(t.on_log("restore old")[1])
        sleep(6)
        t.must("confirm --backup")
        require(eventually(t.serving), "the restored tier does not serve")
        sleep(4)
        require(use("third", 14), "no packet passed")


def way_throughout(flow: Flow, began: float, ended: float) -> Way | None:
    """A flow that is refused after a death may open again with the same backend. It was not open in between."""
    came = [it.came for it in flow.sent if it.came]
    before = max((at for at in came if at < began), default=math.inf)
    after = min((at for at in came if at > ended), default=-math.inf)
    if any(before < at < after for at in flow.told):
        return None
    return next((way for way, first, last in flow.ways if first < began and ended < last), None)


@case("accounts:traces", "B6 B13 N133", 50)
def traces() -> None:
    """Through deaths and rescales, a trace of a flow that is open before and after it gives that flow's mapping, or no answer."""
    dice = random.Random(SEED)

    def trace(_: int) -> tuple[float, float, int, int | None, str] | None:
        flows = [it for it in crowd.flows[-2000:] if it.ways and it.ends > now() + 2]
        if not flows:
            return None
        flow, began = dice.choice(flows), now()
        tenant = f"--tenant {flow.kind.name}" if flow.kind.public else ""
        ends = " ".join(f"{host}:{port}" for host, port in (flow.client, flow.kind.target))
        code, said = t.ferry(f"trace {tenant} --protocol {'tcp' if flow.proto == TCP else 'udp'} {ends}", limit=20)
        return began, now(), flow.number, code, said

    with tier(NAT_LOG) as t:
        crowd, lossy = Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED), []
        with crowd, t.rescaling((4, 2, 3)), t.meanwhile(trace, 0.01) as results:
            for _ in range(2):
                sleep(8)
                name, began = f"instance-{t.serving()[0]}", now()
                with frozen(t, name):
                    sleep(5)
                lossy.append((began - 1, began + 6))
            sleep(5)
        judge(t, crowd, lossy, [(lossy[0][0], math.inf)], [(lossy[0][0], math.inf)])
        verdicts, wrong = collections.Counter[str](), []
        for began, ended, number, code, said in filter(None, results):
            way = way_throughout(crowd.flows[number], began, ended)
            is_right = way and "from {}:{} to {}:{}, by its open flow".format(*way[1], *way[2]) in said
            verdicts[verdict := "unanswered" if code == 3 else "ended" if not way else "right" if is_right else "wrong"] += 1
            wrong += [said] if verdict == "wrong" else []
        require(verdicts["right"] > 20, "too few traces were answered")
        expect(not wrong, f"the traces: {dict(verdicts)} {wrong[:2]}")


@case("accounts:predictions", "N133", 70)
def predictions() -> None:
    """Each first packet is traced and then sent, before and after a death. It must go as the trace said."""
    dice, vnis = random.Random(SEED), {"default": TENANTS, "shared": 11, "folded": 12, "rationed": 13, None: OUTSIDE}
    own = [VIP, (VIP[0], 81), ("203.0.113.12", 8443), ("203.0.113.12", 40000), (PUBLIC, 40000), (PUBLIC, 1000), (PUBLIC, 53)]
    wrong, outcomes = list[str](), collections.Counter[str]()

    def probe() -> None:
        tenant, protocol = dice.choice(list(vnis)), dice.choice(["tcp", "udp", "udp", "icmp"])
        host = dice.choice(["10.9.0.1", "10.0.0.5", "10.0.0.6", "192.168.0.1"] if tenant else ["100.64.0.1", SERVER[0]])
        source = host, dice.choice([8080, *(dice.randrange(1024, 65536) for _ in range(5))])
        target = dice.choice(own + ([SERVER, DNS, ("10.0.0.7", 80), ("172.16.0.1", 8080)] * 2 if tenant else [SERVER]))
        whose = f"--tenant {tenant} --from tenants" if tenant else "--from outside"
        line = "trace {} --protocol {} {}:{} {}:{}".format(whose, protocol, *source, *target)
        code, said = t.ferry(line)
        packet = {
            "tcp": tcp(source, target, SYN, 1),
            "udp": udp(source, target, message(53, 1) if target[1] == 53 else b""),
            "icmp": echo(source[0], target[0], source[1], 1),
        }[protocol]
        first = len(t.seen)

        def is_about_another(seen: Seen) -> bool:
            """A successor sends its refusal of an earlier probe a second time."""
            return seen.proto == ICMP and seen.ip[20:22] == bytes([3, 13]) and seen.data[12:24] != packet[12:24]

        t.send(vnis[tenant], packet)
        eventually(lambda: not all(map(is_about_another, t.seen[first:])), 0.3)
        out = next(itertools.filterfalse(is_about_another, t.seen[first:]), None)
        is_answer = out and (out.flags & RST if out.proto == TCP else out.proto == ICMP and out.flags != 8)
        outcome = "dropped" if not out else "answered" if is_answer else "forwarded"
        foretold = "forwarded" if code == 0 else "answered" if "answered by" in said else "dropped"
        outcomes[outcome] += 1
        if (tenant, foretold, outcome) == ("rationed", "forwarded", "answered") and "port_quota" in t.ferry(line)[1]:
            return note(f"{line}: the tenant reached its quota between the trace and the packet")
        if code != 3 and (outcome != foretold or out and code == 0 and not (out.src[0] in said and out.dst[0] in said)):
            wrong.append(f"{line}: {said!r}, but it was {outcome}: {out and out[3:8]}")
            note(wrong[-1])

    with tier({}) as t:
        plain_kinds(t)
        folded_kinds(t)
        add_tenant(t, "rationed", 13, "--max-ports 3 --force")
        t.must(f"vip add {PUBLIC}:1000/udp 10.0.0.5:8080 --tenant shared")
        t.must(f"vip add {PUBLIC}:53 10.0.0.6:53 --tenant default")
        for is_dead in False, True:
            if is_dead:
                t.kill(f"instance-{t.serving()[0]}")
                sleep(5)
            began = now()
            while now() < began + 25:
                probe()
        require(len(outcomes) == 3, f"the packets were {outcomes}")
        expect(not wrong, f"of {dict(outcomes)}, {len(wrong)} went otherwise: {wrong[:1]}")


@case("accounts:crash-with-log-down", "N132", 30)
def crash_with_log_down() -> None:
    """An instance carries traffic while the log is frozen. It is then killed, and starts again on its host."""
    with Tier(instances=1, spares=1) as t:
        with frozen(t, *LOGS):
            left = 0
            for _ in range(5):
                left += len(t.ask(range(1, 201)))
                sleep(1)
            sleep(2)
            t.kill("instance-0")
            t.start("instance-0")
        require(left == 1000, f"only {left} packets have left")
        eventually(lambda: t.ferry("traffic")[0] == 0 and account(t, "default").get("translated") == left, 20)
        billed = account(t, "default").get("translated")
        expect(billed == left, f"{left} packets have left, and {billed} are billed")

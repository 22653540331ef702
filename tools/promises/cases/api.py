"""The API, the commands' exit codes, and what the tier says of itself."""

import http.client
import json
import re

from rig import *


@case("tokens", "D26 D27", 4)
def tokens():
    """The API needs a token. A viewer's changes nothing, and is not shown the hash key."""
    with Tier() as t:
        config = t.api("GET", "/v1/config")[1]
        for method, path, body in [
            ("POST", "/v1/operations", {"scale": 3}),
            ("POST", "/v1/cancel", None),
            ("GET", "/v1/config", None),
            ("PUT", "/v1/config", {"config": config}),
            ("POST", "/v1/switches/0/forget", None),
            ("POST", "/v1/confirm", {}),
            ("POST", "/v1/init", {"config": config, "old_tier": "none"}),
        ]:
            codes = [t.api(method, path, body, token, coordinator=n)[0] for token in (None, "viewer") for n in range(3)]
            expect(codes == [401] * 3 + [403] * 3, f"{method} {path} with no token, and a viewer's: {codes}", "D26")
        for path in "/v1/status", "/v1/history", "/v1/slots", "/v1/overview", "/v1/operations/1":
            code, answer = t.api("GET", path, token="viewer")
            expect((code, t.api("GET", path, token=None)[0]) == (200, 401), f"GET {path} needs a token", "D26")
            expect(config["hash_key"] not in json.dumps(answer), "it hides the hash key", "D27")
            link = http.client.HTTPConnection(t.host, API_PORT)
            link.request("GET", path, headers={"Authorization": "Bearer " + t.token("operator")})
            plain = link.getresponse().status
            expect(plain != 200 or path == "/v1/overview", f"plain HTTP gives {plain}", "D26")


@case("keys", "D82", 8)
def keys():
    """A request that comes again with its key gets the same verdict, after a restart too."""

    def requests():
        scale = t.api("POST", "/v1/operations", {"scale": 3}, key="a")[1]["id"]
        refusal = t.api("POST", "/v1/operations", {"scale": 9}, key="b")
        sleep(1)
        return scale, refusal, t.api("POST", "/v1/cancel", key="c")

    with Tier() as t:
        first = requests()
        require(first[1][0] == 409, "a scale to 9 was not refused")
        t.must("scale 1")
        t.kill(*COORDINATORS)
        t.start(*COORDINATORS)
        t.must("status")
        sleep(1)
        expect(requests() == first, f"a scale, a refusal and a cancel of nothing get the same verdicts: {first}")
        expect(t.json("status")["operation"]["goal"] == {"scale": 1}, "and change nothing more")
        others = (
            ("operations", {"scale": 2}),
            ("cancel", None),
            ("operations?force=true", {"scale": 3}),
            ("switches/0/forget", None),
        )
        codes = [t.api("POST", "/v1/" + path, body, key="a")[0] for path, body in others]
        expect(codes == [409] * 4, f"the key with another request gets {codes}")


@case("keys:much-later", "D82", 10, "replayed-key")
def replayed_key():
    """The same, 256 operations later."""
    with Tier(instances=1) as t:
        first = t.api("POST", "/v1/operations", {"scale": 2}, key="evening")[1]
        for n in range(256):
            t.api("POST", "/v1/operations", "rebalance", key=f"later-{n}")
        code, again = t.api("POST", "/v1/operations", {"scale": 2}, key="evening")
        expect(code == 200 and again["id"] == first["id"], f"it gets {code} {str(again)[:120]}")


@case("statuses", "D55 D83 D88", 12, load=SLEEPS)
def statuses():
    """Each failure has its status, its exit code and an `error`."""
    with Tier() as t:
        for method, path, body in [
            ("POST", "/v1/operations", b"{"),
            ("POST", "/v1/operations", {"scale": -1}),
            ("POST", "/v1/operations", {"autoscale": {"instances": 2, "why": "x"}}),
            ("POST", "/v1/operations", {"drain": 77}),
            ("GET", "/v1/operations/999", None),
            ("POST", "/v1/switches/0/forget", None),
        ]:
            code, answer = t.api(method, path, body)
            rows = "D55 D83" if "forget" in path else "D83"
            expect(code in (400, 404, 409) and "error" in answer, f"{method} {path} {body}: {code} {answer}", rows)
        t.kill(*LOGS)
        sleep(4)
        expect(t.ferry("scale 2 --patience 2s")[0] == 3, "with no log, a command exits with 3", "D83")
        ready, ports = list(filter(t.is_ready, COORDINATORS)), t.metric("coordinator", "ferry_tier_ports")
        expect(not ready and not ports, f"and these coordinators are ready: {ready}; they tell of {ports} ports", "D88")


@case("tells", "D27 D84 D85 D89", 12)
def tells():
    """The metrics that the documents name, `ferry flow` and `ferry audit`."""
    documents = "".join(path.read_text() for path in [ROOT / "deploy/alerts.yml", *ROOT.glob("docs/*.md")])
    named = {re.sub("_(count|bucket)$", "", name) for name in re.findall(r"ferry_[a-z_]*[a-z]\b", documents)}
    named.discard("ferry_switch")  # the name of a template in BIRD's configuration
    with Tier(env={"FERRY_NAT_LOG": "nat"}) as t:
        for line in "autoscale --min 2 --max 3", "scale 3", "scale 2":
            t.ferry(line)
        t.must(f"tenant add acme --vni 5001 --max-ports 1000 --route 10.0.0.0/24,{t.host}:4789,02:00:00:00:00:07")
        t.burst(5001, [tcp(tenant(1), SERVER, ACK, 1, 1)], wait=2)  # a tenant's discards are listed once it has one
        public = "%s:%d" % t.connect(range(1, 201))[1]
        strays = [
            udp(SERVER, (PUBLIC, 9)),
            tcp(SERVER, (PUBLIC, 9000), RST, 1),
            b"junk",
            udp(tenant(1), SERVER, fragment=3),
        ]
        backend = "%s:%d" % passed(t.burst(OUTSIDE, [udp(("11.0.0.1", 999), VIP), *strays], wait=1.5), BACKENDS)[0].dst
        pages = "".join(t.page(name)[1] for name in t.pids if name not in LOGS)
        missing = sorted(name for name in named if f"# HELP {name} " not in pages)
        expect(not missing, f"of {len(named)} metrics, these are missing: {missing}", "D89")
        expect("10.0.0." not in pages and "11.0.0.1" not in pages, "the metrics show no flow's address", "D27")

        client = "11.0.0.1:999"
        translated = ["10.0.0.1:5000", public, "10.0.0.1:5000 198.18.0.1:443"]
        balanced = [client, backend, f"{backend} {client}", f"{client} 198.51.100.1:80", f"{client} {backend}"]
        for address in translated + balanced:
            code, said = t.ferry("flow " + address)
            expect(
                code == 0 and (public if address in translated else backend) in said, f"flow {address}: {code}", "D84"
            )
        expect(t.ferry("flow 10.9.9.9:1")[0] == 1, "no such flow: 1", "D84")
        expect(t.ferry("audit")[0] == 0, "the audit finds nothing", "D85")
        with frozen(t, "instance-0"):
            expect(t.ferry("flow 10.9.9.9:1 --patience 1s")[0] == 3, "with a frozen owner, flow exits with 3", "D84")


@case("alerts", "D91", 150, load=SLEEPS)
def alerts():
    """Under a real Prometheus no alert fires on a healthy tier, and some do in the states that they describe."""

    def raised(*states):
        link = http.client.HTTPConnection(t.host, 9090, timeout=5)
        link.request("GET", "/api/v1/alerts")
        alerts = json.load(link.getresponse())["data"]["alerts"]
        return {alert["labels"]["alertname"] for alert in alerts if alert["state"] in states}

    def expect_to_fire(names, limit):
        eventually(lambda: sleep(1) or names <= raised("firing"), limit)
        expect(names <= raised("firing"), f"of {sorted(names)}, these do not fire: {sorted(names - raised('firing'))}")

    with Tier("limits = { max_flows_per_instance = 1000 }") as t:
        [config] = (path for path in (t.dir / ".ferry/prometheus").iterdir() if "scrape_configs" in path.read_text())
        t.spawn(["prometheus", f"--config.file={config}", f"--web.listen-address={t.host}:9090", "--log.level=error"])
        sleep(15)
        expect(not (early := raised("pending", "firing")), f"on a healthy tier, these are raised: {sorted(early)}")
        t.kill("switch-2")
        t.hop.delay = lambda via: None
        with t.meanwhile(lambda _: t.ask(range(1, 3001)), 1):
            expect_to_fire(
                {"FerryNodeDown", "FerrySwitchUnreachable", "FerryNextHopSilent", "FerryRefusingConnections"}, 90
            )
        t.kill(*LOGS)
        expect_to_fire({"FerryNoLeader"}, 60)

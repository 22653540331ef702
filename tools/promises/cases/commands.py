"""Commands refuse to do harm by accident, and say nothing that is false."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.hosts import Hop
from rig.tier import ROUTES, Tier, route
from rig.verdicts import case, expect, require


@case("revisions", "D60 D103", 8)
def revisions() -> None:
    """A stale file and a truncated one are refused unless forced. Twenty edits at once all take effect."""
    with Tier() as t:
        stale = t.config()
        edits = [f"config add-vip 198.51.100.{n}:80 172.16.0.1:8080" for n in range(10, 30)]
        codes = [code for code, _ in ThreadPoolExecutor(len(edits)).map(t.ferry, edits)]
        current = t.config()
        added = sum(edit.split()[2] in current for edit in edits)
        expect(
            not any(codes) and added == 20, f"20 edits at once exit with {set(codes)}, and {added} are in force", "D103"
        )
        for what, text in (
            ("a stale file", stale),
            ("a file that is cut before its VIPs", current[: current.index("[[vips]]")]),
            ("a file that is cut before its routes", current[: current.index("[[edge.routes]]")]),
            ("an empty file", ""),
        ):
            code, said = t.configure(text)
            expect(code == 2, f"{what}: {code} {said[:150]}", "D103")
            expect(t.config() == current, "whether that has changed nothing", "D60")
        code, said = t.configure(stale, "--force")
        expect(code == 0 and "198.51.100.10:80" not in t.config(), f"forced: {code} {said[-150:]}", "D103")


@case("blind-scale", "D61", 20)
def blind_scale() -> None:
    """One tenant's host ignores the spare. A scale onto the spare is refused and names that host, unless it is forced."""
    with Tier(routes=ROUTES + route("tenants", "10.9.0.0/16", 4790)) as t:
        host = Hop(t, 4790)
        host.delay = lambda via: None if via[1] in {own for own, _, _ in t.sockets("instance-2", "udp")} else 0
        time.sleep(12)
        code, said = t.ferry("scale 3")
        expect(code == 2 and f"{t.host}:4790" in said and len(t.serving()) == 2, f"scale 3: {code} {said}")
        code, said = t.ferry("scale 3 --force")
        expect(code == 0 and len(t.serving()) == 3, f"forced: {code} {said}")


@case("who:whole-seconds", "D86", 12)
def who_in_whole_seconds() -> None:
    """Asked at its defaults about the whole second in which a flow opened, `ferry who` names that flow."""
    with Tier(env={"FERRY_NAT_LOG": "nat"}) as t:
        time.sleep(1.5 - time.time() % 1)
        second = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        flows = t.ask(range(1, 51))
        require(len(flows) == 50, "flows did not open")
        time.sleep(6)
        answers = {n: t.ferry(f"who {host}:{port} --at {second} --nat-log nat") for n, (host, port) in flows.items()}
        named = sum(code in (0, 3) and f"from 10.0.0.{n}:" in said for n, (code, said) in answers.items())
        expect(named == 50, f"{named} of 50 are named, as in: {answers[1]}")

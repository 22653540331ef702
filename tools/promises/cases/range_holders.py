"""A range in `edge.routes` goes to another customer, who must get none of the old holder's flows."""

from time import sleep

from rig.hosts import Hop, passed
from rig.packets import TENANTS
from rig.tier import HOP_PORT, TO_OUTSIDE, TO_TENANTS, Tier, route
from rig.verdicts import case, expect, require

OTHER_HOP = "127.7.0.1"
LEAK = "left by the new holder's route"


@case("next-holder:same-mac", "D105", 8, "next-holder", fails=LEAK, speaks_for=False)
@case("next-holder:speaks-for", "D105", 8, "next-holder", speaks_for=True)
def next_holder(speaks_for: bool) -> None:
    """The new holder has the old one's `mac` and next hop. Or it has its own, and the old next hop still `speaks_for` the range."""
    entry = ', speaks_for = ["10.0.0.0/8"]' if speaks_for else ""
    peers = f"""edge.peers = [
        {{ side = "outside", prefix = "127.0.0.0/8" }},
        {{ side = "tenants", prefix = "127.9.0.0/16"{entry} }},
        {{ side = "tenants", prefix = "{OTHER_HOP}/32" }},
    ]"""
    theirs = route("tenants", "10.0.0.0/24")
    if speaks_for:
        theirs = route("tenants", "10.0.0.0/24", host=OTHER_HOP).replace(":00:01", ":00:02")
    with Tier(peers, routes=TO_TENANTS + TO_OUTSIDE, vips="") as t:
        Hop(t, HOP_PORT, OTHER_HOP)
        flows = t.ask(range(1, 21))
        require(len(flows) == 20, "flows did not open")
        code, said = t.configure(f"{t.config()}\n{theirs}", "--force")
        require(code == 0, said)
        sleep(0.5)
        first = len(t.seen)
        t.answer(flows)
        leaked = [s for s in passed(t.seen[first:], TENANTS) if s.number in flows]
        expect(not leaked, f"{len(leaked)} of 20 datagrams for the old holder {LEAK}")

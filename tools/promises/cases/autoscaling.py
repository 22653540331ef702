"""No one tenant, and no flood, may decide the tier's size."""

from time import sleep

from rig.hosts import Hop
from rig.packets import OUTSIDE, SYN, VIP, tcp
from rig.tier import HOP_PORT, Tier, eventually
from rig.verdicts import SLEEPS, case, expect, require


@case("autoscaler:firewall", "D63", 35, "firewall-stops-autoscaler", SLEEPS, fails="where `--min` is 3")
def firewall() -> None:
    """One tenant's next hop answers the serving instances' pings, and not the spare's."""
    with Tier() as t:
        ignored = t.source_ports("instance-2")
        hop = Hop(t, HOP_PORT + 1, delay=lambda via: None if via[1] in ignored else 0)
        t.must(f"tenant add acme --vni 11 --route 10.0.0.0/8,{hop.address[0]}:{hop.address[1]},02:00:00:00:00:01")
        sleep(8)
        t.must("autoscale --min 3 --max 3")
        eventually(lambda: len(t.serving()) == 3, 20)
        serving = len(t.serving())
        expect(serving == 3, f"{serving} instances serve, where `--min` is 3")


@case("autoscaler:flood", "", 30, "flood-grows-tier", fails="a flood of SYNs has grown the tier")
def flood() -> None:
    """A VIP with no `max_flows` gets 5,000 SYNs a second that nobody answers."""
    with Tier("limits.max_flows_per_instance = 10000", instances=1, spares=3) as t:
        t.must("autoscale --min 1 --max 4")
        for turn in range(20):
            clients = ((f"100.64.{turn}.{n % 250}", 2000 + n) for n in range(5000))
            require(t.burst(OUTSIDE, (tcp(client, VIP, SYN, 999) for client in clients), wait=0.7), "no SYN passes")
        serving = len(t.serving())
        expect(serving == 1, f"a flood of SYNs has grown the tier from 1 instance to {serving}")

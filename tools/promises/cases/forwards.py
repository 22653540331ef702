"""A port forward that is added without `--force` ends no flow."""

from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig.faults import frozen
from rig.hosts import passed
from rig.packets import OUTSIDE, SERVER, UDP, tenant, udp
from rig.tier import Tier
from rig.verdicts import case, expect, require

from .medley import add_tenant


@case("forward:during-search", "D70", 35, "forward-ends-new-flow", fails="ended a flow that opened meanwhile")
def during_search() -> None:
    """The search for flows on a new backend's port waits for a frozen instance. The host calls out from that port meanwhile."""
    with Tier() as t, ThreadPoolExecutor() as threads:
        add_tenant(t, "acme", 11)

        def calls_out(n: int) -> bool:
            return bool(passed(t.burst(11, [udp(tenant(n), SERVER, n)]), OUTSIDE, UDP))

        opened = ended = 0
        for n in range(1, 17):
            with frozen(t, "instance-1"):
                command = threads.submit(t.ferry, f"vip add 198.51.101.{n}:443 {tenant(n)[0]}:5000 --tenant acme")
                sleep(0.4)
                has_opened = calls_out(n)
            code, _ = command.result()
            sleep(1)
            opened += has_opened
            ended += has_opened and code == 0 and not calls_out(n)
        require(opened, "no flow opened")
        expect(ended == 0, f"{ended} of {opened} commands ended a flow that opened meanwhile")

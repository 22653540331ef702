"""A tier that follows a lost log must know the old one's backends, whose answers would otherwise leave by the NAT."""

import shutil
from time import sleep

from rig.hosts import passed
from rig.packets import OUTSIDE, SERVER, UDP, udp
from rig.tier import COORDINATORS, LOGS, SWITCHES, eventually
from rig.verdicts import case, expect, note, require

from .medley import INSTANCES, add_tenant, tier


@case("former-backend:restarts", "N21", 40, "overwritten-former-table", restores=1)
@case("former-backend:two-restores", "N21", 50, "overwritten-former-table", restores=2)
def former_backend(restores: int) -> None:
    """Only the switches' disks know of a backend. Every node restarts twice before the backup's configuration is confirmed."""
    timeouts = 'timeouts = { udp = "4s", dns_ntp = "4s", icmp = "4s", port_hold_down = "4s" }'
    backend, nodes = ("10.9.0.1", 8080), [*INSTANCES, *COORDINATORS, *SWITCHES]
    with tier({}, settings=timeouts) as t:
        add_tenant(t, "acme", 11)
        require(t.on_log("backup old")[0] == 0, "no backup")
        t.must("vip add 198.51.100.7:8443 10.9.0.1:8080 --tenant acme")
        sleep(1)
        for _ in range(restores):
            t.kill(*LOGS, *nodes)
            for name in LOGS:
                shutil.rmtree(t.disk(name))
            t.start(*LOGS)
            require(t.on_log("restore old")[0] == 0, "no restore")
            t.start(*nodes)
            for _ in range(2):
                sleep(4)
                t.kill(*nodes)
                t.start(*nodes)
        sleep(4)
        note(t.ferry("confirm --dry-run"))
        require(eventually(lambda: t.ferry("confirm --backup")[0] == 0), "it is not confirmed")
        require(eventually(t.serving), "the restored tier does not serve")

        def leaves(source: tuple[str, int]) -> bool:
            return bool(passed(t.burst(11, [udp(source, SERVER, 1)], wait=0.5), OUTSIDE, UDP))

        require(eventually(lambda: leaves(("10.9.0.2", 8080))), "no other host's UDP leaves")
        expect(not any(leaves(backend) for _ in range(10)), "whether the former backend's answers stay inside")

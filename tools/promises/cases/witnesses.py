"""The switches keep the log's position on their disks, so that a log which has lost its latest records is never obeyed."""

import shutil
from time import sleep

from rig.faults import frozen
from rig.tier import COORDINATORS, LOGS, SWITCHES, Tier, eventually
from rig.verdicts import case, expect, require


@case("witnesses:rewound", "B4 D77 D102", 35, "rewound-log")
def rewound() -> None:
    """The log is put back to before a failover, and every node that remembers the failover is frozen or restarted."""
    with Tier(instances=1) as t:
        old = t.connect(range(1, 201))
        t.kill(*LOGS)
        for name in LOGS:
            shutil.copytree(t.disk(name), t.dir / f"old-{name}")
        t.start(*LOGS)
        t.must("status --patience 30s")
        t.signal("STOP", "instance-0")
        require(eventually(lambda: t.serving() == [1]), "there was no failover")
        require(len(old) == len(t.connect(range(1001, 1201))) == 200, "flows did not open")
        with frozen(t, "instance-1"):
            t.kill(*LOGS, *COORDINATORS, *SWITCHES)
            for name in LOGS:
                shutil.rmtree(t.disk(name))
                (t.dir / f"old-{name}").rename(t.disk(name))
            t.start(*LOGS, *COORDINATORS, *SWITCHES)
            t.signal("CONT", "instance-0")
            revived = sum(t.alive(old, switch=turn % 3, wait=1) for turn in range(15))
        expect(revived == 0, f"the old owner passed {revived} packets in slots that had gone to another")


@case("witnesses:forgotten", "B1 D55 D102", 25)
def forgotten() -> None:
    """With two switches of three dead no slot moves, and traffic goes on. Once they are forgotten, a scale completes."""
    with Tier() as t:
        flows = t.connect(range(1, 201))
        t.kill("switch-1", "switch-2")
        t.ferry("scale 3 --no-wait")
        sleep(6)
        require(t.alive(flows) == 200, "traffic has stopped")
        senders = {s.via[1] for s in t.seen[-200:]}
        expect(not senders & t.source_ports("instance-2"), "whether every slot has stayed with its owner", "D102")
        codes = [t.ferry(line)[0] for line in ("forget 1", "forget 2", "scale 3")]
        expect(codes == [0, 0, 0] and len(t.serving()) == 3, f"forget, forget and scale exit with {codes}", "D55 D102")
        expect(t.alive(flows) == 200, "whether every flow has gone on", "B1")


@case("witnesses:all-rewound", "B4 D102", 35, "fenced-serves-again", fails="that had been failed over pass again")
def all_rewound() -> None:
    """An instance is failed over, and its successor dies. The log and every switch then start from older copies of their disks."""
    with Tier(instances=1) as t:
        t.signal("TERM", "instance-1")
        require(eventually(lambda: not t.is_alive("instance-1")), "the spare does not leave")
        flows = t.connect(range(1, 101))
        sleep(2)
        disks = [*map(t.disk, LOGS), *(t.dir / t.flag(name, "--state-dir") for name in SWITCHES)]
        with frozen(t, *LOGS):
            for disk in disks:
                shutil.copytree(disk, f"{disk}.old")
        sleep(2)
        t.signal("STOP", "instance-0")
        t.start("instance-1")
        require(eventually(lambda: t.serving() == [1]), "there was no failover")
        require(len(flows) == 100 and t.alive(flows) == 0, "the flows did not open, or are not dead")
        t.kill(*LOGS, *COORDINATORS, *SWITCHES, "instance-1")
        for disk in disks:
            shutil.rmtree(disk)
            shutil.move(f"{disk}.old", disk)
        t.start(*LOGS, *COORDINATORS, *SWITCHES)
        t.signal("CONT", "instance-0")
        sleep(15)
        revived = t.alive(flows)
        expect(revived == 0, f"{revived} of 100 connections that had been failed over pass again")

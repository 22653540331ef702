"""Two faults at once, each for longer than four leases, under steady traffic."""

from rig import *

FAULTS = {
    "frozen-switch": lambda t: frozen(t, "switch-1"),
    "late-switch": lambda t: cut_from_coordinators(t, "switch-1"),
    "frozen-log": lambda t: frozen(t, *LOGS, *COORDINATORS),
    "slow-log": lambda t: stuttering(t, *LOGS),
    "cut-heir": lambda t: cut_from_switches(t, "instance-1"),
}


def death_beside(fault):
    """An instance is killed during another fault. Its flows are reset or refused, and no other loses a packet."""
    with Tier(env=BY_UDP) as t:
        traffic = Traffic(t)
        traffic.run(1)
        require(doomed := traffic.flows_of("instance-0"), "it has no flows")
        with fault(t):
            traffic.run(1)
            t.signal("KILL", "instance-0")
            traffic.run(12, gap=0.25)
        traffic.run(8)
        traffic.judge(dead=doomed)


def rescales_beside(fault):
    """The operator keeps asking for other sizes during a fault and after it. No flow notices."""
    with Tier(env=BY_UDP) as t:
        traffic = Traffic(t)
        with t.rescaling(pause=0.5):
            traffic.run(2)
            with fault(t):
                traffic.run(12, gap=0.25)
            traffic.run(6)
        traffic.judge()


for name, fault in FAULTS.items():
    case(f"death-beside:{name}", "B8 B12 B13 D44", 30, load=SLEEPS, fault=fault)(death_beside)
    case(f"rescales-beside:{name}", "B1 B8 B11", 30, load=SLEEPS, fault=fault)(rescales_beside)

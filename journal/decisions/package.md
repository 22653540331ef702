# The package, its units, BGP and pruning

## The problem

An operator who followed the runbook of 8a53ebb8 copied files by hand, wrote a BGP announcer, and watched the NAT log grow for ever.
`cargo install` gave a program whose `ferry up` failed, because it needed an etcd that only Go and a checkout could build.

## `ferry up` without Go

| option | outcome |
| --- | --- |
| Three stock members | Not built. The supervisor's guarantee needs the commands for disks, and three members on one machine survive little that one does not. |
| One stock etcd, started by `ferry up` itself | Written first, and dropped unrun. It repeated the supervisor's flags, and nothing would have restarted etcd for a new root. |
| One stock etcd under `ferry log-member --stock-etcd` | Chosen. |

etcd 3.4 lacks five of our flags, and takes only one name in `--client-cert-allowed-hostname`. So any node's certificate opens such a log. That is why
`ferry log-member` never falls back by itself, and only `ferry up`, whose keys all lie in one folder, does.

`tools/real-clients` ran on Debian's etcd 3.4.23 with no Go on the `PATH`. Built by `cargo install --git` with Ferry's crates unoptimized, on a busy machine, it kept every connection but lost 3 of 2,416 pings
and 15 of 8,450 datagrams. Its counters were not kept: see the review. The optimized program in the same place lost none of 2,439 and 6,226.

## When a unit has started

- *Once its ports are bound.* It never blocks, but a loop of `systemctl restart` would then stop the log, or all the switches.
- *Once it is ready, or after some seconds.* Success would mean nothing.
- *Once `/readyz` would answer 200.* Chosen. It needs `TimeoutStartSec=infinity`, `--no-block` while a tier is founded, and `DefaultDependencies=no`, so that a host's boot does not wait for
  other hosts. `ferry roll` now limits its restart command to `--join-within`, since that command can wait for ever.

## The watchdog

A kill ends an instance's flows, and gains only a spare, because failover has contained the fault long before.

- *Kill when `/healthz` fails.* One stuck worker would end the flows of fifteen others.
- *`WatchdogSignal=SIGTERM`.* The others drain. But the stuck worker never leaves, so either SIGKILL follows, even if there was no room for the flows, or the unit stops for ever.
- *Every worker silent for a minute.* With no leader there is no failover, and a frozen instance's flows are still good when it wakes.
- *Every worker silent for three hours,* which is longer than an idle TCP flow lives. Chosen.

A member of the log has no watchdog, because its restart can stop the log. The package restarts nothing, and tells `needrestart` not to either.

## BGP

A BGP speaker in the switch would be a second implementation of BGP and BFD, in the process that reads the internet's packets. The prototype was a shell loop of `curl` and `birdc`
that told BIRD only of changes, so a restarted BIRD would never have announced again. `ferry announce` is that loop as a command, and tells BIRD every time.

Three runs of `tools/tunnel-cases ferry bgp-faults`, on four shared cores, with BIRD 2.0.12 at both ends:

| fault | the router left the switch after, in ms |
| --- | --- |
| switch frozen | 3,305, 3,371, 3,214 |
| switch killed | 139, 142, 134 |
| announcer stopped | 88, 66, 63 |
| BIRD killed | 19, 17, 16 |
| host cut off, with carrier | 966, 771, 865 |

Three runs of `bgp-restarts` lost none of 4,836, 4,543 and 4,775 round trips. They do not check order, which a change of ECMP path does not keep.

## Pruning

Pruning inside the instance would put gzip beside packet threads, and could not serve an archive. `systemd-tmpfiles` cannot compress, and `logrotate` does not know which file is open.
So it is a command with a timer, which is off until it is enabled, and deletes only with a retention period. `--keep 6m` is refused, since it reads as months and means minutes.

Compression makes it likely that a gathered folder has a file twice. The reader paired a move's two ends by their epoch alone, so it now also notes which end it has.
A first version dropped repeated lines of one instant too. That was wrong: a flow that is opened, freed and opened again in one batch would have become "nobody had it".

A flow is logged only at its ends. Writing every open flow into each new file would let retention be exact, at the price of a walk over all flows each hour. It was not built at first: see the review.

## Following the runbook

`tools/follow-runbook` runs the documents' own code blocks on eight `systemd-nspawn` containers. It found two faults in them:

- After a lost log, the runbook killed an instance and a switch on each host in turn. Since switches recover from their disks, the first one rejoined the old tier, and the new tier dealt out no slot. Instances now go first.
- The upgrade restarted `ferry-log` on hosts that use their own etcd, and waited for ever.

Four other runs failed for faults of the script: its control groups, its choice of a NAT log, etcd's names, and the order of two steps.

The upgrade from 8a53ebb8, set up by its own runbook, was followed once with a variant of the script. With MAC learning on the edge hosts, which that release forbade, traffic came back only after five minutes,
the age at which Linux forgets an address. With `nolearning` the whole run took 74 s.

## Review

**Retention and long flows.** A review found that pruning a flow's opening could make an answer [falsely certain](../bugs/who-pruned.md), and not only uncertain.

| option | outcome |
| --- | --- |
| `ferry prune` carries over the openings whose ends it has not seen | Not built. After a move the end is on another host, so such lines would outlive any retention period. |
| A `freed` line has the time of the opening | Not built. It does nothing for a flow that is still open, or that dies with its owner. |
| Each worker lists its open flows every hour | Chosen. A step reads 512 records, ten times a second, so 200,000 flows take about 40 s. Its cost was not timed. |

A slot that moves between two workers' listings can miss an hour. That costs nothing, since a listing vouches for all the time on either side of it for which the logs are whole.
On a real tier that listed every half second through two rescales, all 526 lines were of open flows, and `ferry who` was certain and right about all ten flows with their openings removed.
No loss was found in `ferry prune` when it is killed or cannot write. But a half-written copy could outlive the retention period, which is mended.

**The unoptimized build's losses** were most likely shed. The first run's counters are gone, so `tools/real-clients` was run five more times with Ferry's crates unoptimized and with debug assertions.

| cores | result |
| --- | --- |
| 4, twice | Nothing was shed, and no datagram was lost. The one missing ping was the last, which was on its way when `ping` was interrupted. |
| 4, listing flows every half second | The captures lack 1,816 packets, and 1,816 were counted as shed. |
| 1 | The captures lack 34,755 packets, and `ferry_switch_shed_total` adds up to 34,755. No socket overflowed. |
| 1 | A download timed out after 120 s, before the counters were read. |

A plain `cargo install` is optimized.

**A lost log.** That the order of restarts mattered was new since 8a53ebb8, whose runbook it broke. [It is mended](../bugs/recovered-into-lost-tier.md) in the switch.

`make test` let Debian start and enable the four servers that it installs, and did not install `pgrep`. Both are mended.

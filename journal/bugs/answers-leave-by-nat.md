+++
status = "open"
severity = "low"
breaks = ["B6", "P87"]
harm = "wrong answer"
summary = "After a restore with no surviving table, a newer backend's UDP answers reach its old clients from a pool address."
when = "The log and every switch's table are lost. A tenant's UDP backend was added after the backup, and goes on sending to its clients."
effect = "Its datagrams are translated as new calls, so its old clients get them from a pool address."
remedy = "Back up after each change, or name the backend with `ferry confirm --former-backend`."
mechanism = "Backups and restores"
+++
# answers-leave-by-nat: after a lost log, a backend that nobody remembers has its answers translated

## How it showed
The simulator first showed it, [in seeds with a lost log](overwritten-former-table.md). An independent test at 2c715550 added a VIP after the backup, lost the log and the switches' disks, and restored.
50 of 50 old clients got the backend's answers from a pool address, in two runs of two. `ferry confirm --former-backend` prevented it.

## Cause
A backend in a tenant's network answers from the same side as that tenant's calls. The tier tells them apart by [its list of former backends](forgotten-backend.md), and here no copy of that list has the backend. Once the quarantine is over, its stream looks like a new call.

## Why it may be a limit
A restored tier could note every stream that it refuses in its quarantine, and go on refusing it until it pauses, as a successor does for the ports that it knows.

But take two runs with the same backup. In one, a host's port became a backend after the backup, and streams to a client. In the other it never did, and a tunnel or a telemetry agent sends from that port to the same address, without a pause.
Every record of the difference was lost, and the datagrams can be the same. So a tier that never translates the first refuses the second for ever, with no way for its host to know why.

An independent reading does not accept this for the whole entry. The two runs look alike only if the far end is silent. An old client that goes on sending does so to the VIP, and a tunnel's peer to a pool address, so the tier could often tell.
Nor need every record be lost with the log and the switches: the NAT log, if it is on, names each VIP's backends on the instances' disks.

## Tests
- Expected to fail: the case `former-backend:no-survivor` in `tools/promises/cases/former_backends.py`

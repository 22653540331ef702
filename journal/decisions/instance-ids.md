# Instances get their ids from the leader

## The problem

Harborline starts 24 instances each evening, and each needed a hand-picked `--id`, so no autoscaling group fitted. In a trial as a new operator, an instance with a taken id logged only `listening` for 15 s, and the status never mentioned it.

Reading the code showed that such a clash also did harm. A coordinator names each connection for its node, so the two processes kept displacing each other's. And the second one's requests to join told the leader that the first had been replaced, which waives the wait in an outage. Neither effect was measured.

## Options

None of this is on a packet's way, so nothing was timed. Only the last option was built.

| option | why not |
| --- | --- |
| Hash the address into an id, and try another on a clash | With 64 instances in 4,096 ids, two clash in about four tiers of ten, and each try disturbs the holder. Ids such as 3172 also lengthen every table that is indexed by worker. |
| Ask the API | An instance has no token, and the runbook tells operators to keep other hosts away from that port. |
| Ask as a worker with a made-up id | Every number is a valid worker's, and a certificate that names an instance allows no other. |
| Refuse the second process, so that it exits | To start a replacement and then stop the old process works in the last release, and must go on working. |
| Have a coordinator keep the holder's connection, and turn the other away | It would then not hear a foreign node with a member's id, and no slot may be dealt out while one of those runs. |
| Log each id that is given out | It needs a new record and a new field in the snapshot, and ids are given out a commit later. Safety gains nothing, since the join is logged anyway. |
| **Ask on a connection that names no worker, and answer from memory** | |

## How it works

The instance binds its ports first. Its address then shows that no earlier process runs there, and is the key by which it gets its old id back. That matters for the back-off, which goes by id, and for `ferry roll`, which waits for the id that it drained.

The answer is not logged, so a new leader could give an id out twice. But the instance asks all coordinators to join within milliseconds, and an election takes 700 ms or more, so the new leader has heard of it.
If it happens all the same, only one of the two joins. The other asks once a second while it is out of the table, learns of the clash, leaves as on SIGTERM, and exits with 1.

An instance with an `--id` asks too, but waits only 250 ms for an answer, and goes on without one. It must still start before the tier is founded, and under coordinators of format 8, which are upgraded after the instances.
That was tried against the real ad4df48b: an instance with `--id` joined, and one without said why it waited. Each old coordinator logs one `no connection` warning for the request.

A dead instance's id is not reused while it may wake, since `ferry forget --instance` names it by that id, nor while it is in back-off. So in a fleet that never reuses addresses each crash sets one id aside, until the other 4,095 are in use.

## What is left

- A clash that begins while no coordinator leads is reported within about a second of the next election, but the two processes then displace each other's connections as before.
- Coordinators that are all restarted forget the ids of instances that have left. One that then returns may get another id.
- An instance that waits for an id does not answer on its metrics port. It does tell systemd why it waits.
- The unit `ferry-instance@auto` has not been run under systemd, and `--listen :PORT` has been tested only on loopback.
- Switches still need an `--id`.

## Sizing

The runbook's example rests on one run of `eighth-vxlan` at c7a89452 on family 26, with 1.1 s stolen: 1,085 ns in an instance, 949 in a switch, and 187 bytes a flow. Over loopback the kernel's receiving is charged to the sender, so the example
plans with the higher figure of [the wire rig](af-xdp.md), 3,944 ns on a build of format 7. Its share for the instance is 53% of the 3,303 ns with AF_XDP, which changes only the switch's side.

## Tried on real processes

The leader was killed as 24 instances started, in eleven runs, and none logged a clash. In the three runs that went on to a scale, two filled all 24. The third lacked [one that could not bind its port](../bugs/port-zero-taken.md).
`ferry roll` replaced three instances with automatic ids, and each got its own id back.

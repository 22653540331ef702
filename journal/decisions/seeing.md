# Seeing a tier without slowing it

Figures are from a 32-core machine that other work kept at a load average of 60 to 190, so the times are upper bounds.
What is not said to be measured was only reasoned about.

## The metrics endpoint

An instance's resident memory counts against the bytes that a flow may cost, and there are 64 instances. The API's server
would have brought an asynchronous runtime into each. A blocking loop is smallest, but one idle connection stalls every
scrape. So it is one thread on `mio`, which the instance has anyway, and a hundred lines of HTTP. The counters are the
snapshot that the driver already published, and the pause histogram is made from the `Held`, `Released` and `Resumed`
events, so the packet path has nothing new in it.

Measured on nine idle instances each way, after three scrapes: 12.2–12.6 MB before all of this work and 12.5–13.2 MB after.
About 50 kB of the difference is heap and stack, and the rest is pages of the binary.

## `ferry audit`

Sending every port to the coordinator would check from outside, but moves 12 million records through the one process
that should stay small. Ports are striped over slots, so three local facts add up to "one flow a port": each slot has one
owner, each record's port is its slot's, and each port leads back to its record. The price is that the audit trusts a
worker to read its own table.

Workers answer at different times, so in a rescale a slot seems to have two owners, or none. Waiting for the rescale to
end would blind the audit when it is most wanted, and a consistent cut would hold packets. Instead it reads the log before
and after, and judges only slots that stood still; the client asks again for the rest. Each reading waits for a write to the
log, so a leader that has been deposed and does not know it yet judges nothing.

A search for a flow could hash its way to one slot if given both ends, but a private address alone can be anywhere. So
`ferry flow` reads every record too. One walk over them serves both commands, and also finds a flow that is in the wrong slot.

Measured: over a million records a step of a check (512 records) takes 18 µs at the median and 55 µs at p99, and a step
of a search (2,048) takes 38 and 82 µs. Through `scenarios/watch.toml`, with 400,000 flows, six operations and two kills,
858 audits back to back raised no alarm. They took 0.1 s at the median, and 4.3 s at worst.

## The NAT log

Logging openings alone is half the lines, but can never answer "nobody". Logging through the coordinator would give one
file, and put it on the path of every connection. So each worker writes its own, through a bounded queue that it never
waits for. What makes that honest is that the files also say which slots the worker had, and ten times a second that
nothing is missing. A death, a full queue, a torn file and a file that nobody copied then all look alike to the reader:
a stretch of time that no log speaks for.

A later reading found three ways to a wrong answer that was given as certain, and each is now a test. A worker that was
frozen or cut off went on saying that nothing was missing while its heir had the slots, which hid the heir's gaps. One that
woke to a legacy that had already passed to the next heir logged the slot as emptied, under that heir's flows. So without a
lease a worker's entries now wait, and a fence drops them. Counting them as lost would be simpler, but every brief lapse would
then leave a gap. And the reader took any freeing of a port as a moment at which its state was known, even when that was not the
flow that it took for the holder.

Measured in the same run: 789,514 entries of 178 bytes, none lost. For 150 random ports `ferry who` agreed with what
`ferry flow` had shown at the time, 33 of them held.

## The page

The first version sent each slot straight to its new seat, and a rescale looked like confetti. Keeping all that go between
two instances to one lane made it readable, at 64 instances too. It also said "513 of 513 slots moved" for two seconds
while a switch lagged, and now says what it is waiting for.

## Two failed runs

The run of `watch.toml` with the audits failed: 4,096 packets were lost before the measured traffic began. A switch that was two seconds
late had not heard of its own joining, the leader counts a member that it has never heard as reachable for a second, and
so the tier was declared up. It now is only once every switch has reported a table.

A second run, unchanged, began cleanly and failed otherwise. Just before the instance was killed the runner itself stood
still for 3 s, no leader answered for over 15 s, heirs came after 21 s, and 384,460 packets were lost. Builds were loading
the disk that the log was on, but the nodes' output was not kept, so the cause is not known. One of that run's 1,326
audits found no leader, and none raised an alarm.

## Does it slow the packet path?

No. We compared `4d2106f` with `a105b3a`, which adds all of this, and the draining and live configuration too. They ran alternately, three
times each, on 32 EPYC cores. An instance's cost for a packet was 1,297 to 1,360 ns before and 1,321 to 1,350 after on a
short `eighth`, and 318 to 335 against 308 to 326 on `throughput` at 3 Mpps. Memory rose by about 3 bytes a flow. Two
of the later runs lost 11 and 12 s of CPU to their host, and one of them failed; its reasons were not kept.

## Seeing harm

The page said "Steady", in green, while half of all new connections were being reset: only the metrics counted that. Now each node tells the coordinators its rates by reason, once a
second and only while there are any, and the status adds them up (96e8573). Having the leader scrape the metrics would have needed every node to serve them, which is optional.

A headline that turned red for any discarded packet would always be red on the internet. So the reasons that lie in the packet are listed as strays, and every other one is harm,
including any that is added later.

`ferry scale 1` used to be accepted under a load that kept three instances full. It now needs `--force` (e57a804). Only a plan that leaves fewer workers is held back, since a rescue
may well pass through overload. Followers used to pass a request on without its query, which would have dropped `?force=true` in silence.

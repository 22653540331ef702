# A port that closed cleanly may serve its server again sooner

This was released in 2c715550, and [has since been taken out](#why-it-was-taken-out).

**The problem.** A tenant made 1,000 requests a second to one server, each on a new connection, and 47% were refused with 500 ports in use. Each port rested for two minutes towards that server.

**What must hold.** No late segment may reach the port's next client, and a stock server in TIME-WAIT must accept the new connection. The tier does not rewrite sequence numbers, but it can choose the port to fit the SYN's.

## The options

None but the last was built.

| idea | why not |
| --- | --- |
| Reuse any closed port, and trust the windows, as a successor does. | It leaves odds of about one in two billion for each late segment, and [drops the connection's own late ones](../bugs/heir-straggler.md). Half of all SYNs would also be behind the old connection, which only a server that takes a reset in TIME-WAIT gets over. |
| Keep a queue of closed ports, oldest first. | It is exact, but it is a new list in a move. Without that, a move at full use would refuse everything for a minute. |
| Keep the closed record for the whole hold-down. | That is the 449 bytes a flow that [hold-downs](hold-down.md) got rid of. |
| Note the sequence number of every close. | Harborline would pay for 48 million notes that it never uses. |
| **Note a 32nd of the sequence space, among the hold-downs, only where ports may run short.** | The notes move with no change of format, and an older build carries them unread. |

## Results

On real processes, a Linux client made 90,000 requests to nginx through one address, with a scale and a drain after the ports had all been used once. None was refused. That was one run on a busy machine, and it took 110 s and not 90.

A second run had three clients, so that ports came round while the server was still in TIME-WAIT. None of 94,500 requests was refused. For 4,295 of them the server found the timestamp too old, and took the SYN
that the tier prompted. The run was paced for 45 s and took 96 s. How much of that was the prompts, and how much the busy machine, is not known.

The first version looked at about 60 ports with notes, and tried every sector for each. A unit test at four times the old limit had a refusal at its 134,364th connection, since a port that has had five connections suits only a fifth of SYNs.
It now searches up to three times. A hint says which sector to look in, which by arithmetic cuts a refusal towards a server that was worn out by resets from 1,900 lookups to 200.

An independent test found a wrong answer in the first version that was merged. A client that opened again from the same port took its old record over in place, so the first connection left no hold-down.
The second closed cleanly, a stranger got the port, and the first one's late data reached that stranger. A restart that the server accepts now holds the port down with no note.

## Why it was taken out

The first release took a port early whoever had closed first, and relied on the server to accept a SYN in TIME-WAIT, or else a reset. [Connections hung](../bugs/reuse-hangs.md). The runs above, which took 96 s
for 45, had probably shown that already, and it was put down to the busy machine.

| idea | why not |
| --- | --- |
| Exempt the reset from the limit on strays, and give the SYN another port when the server answers twice for the old connection. | It mends Linux's servers. One that drops the SYN in silence would still hold each client for a second or more, and only a client that retransmits when prompted is quick. |
| Wait out the server's TIME-WAIT. | Nothing says how long that is: 60 s on Linux, and four minutes by the RFC. |
| Take a port early only if the server closed second, and so has no TIME-WAIT, with 2,000 searches a second for each worker. | Built, as the commit "Take a port early only if its server closed second". Of 94,000 requests at 2,000 a second none took over 0.9 s. But it keeps [the wrong answers](../bugs/early-reuse-late-data.md): a record cannot count wraps, and a new connection can always send enough to reach an old one's numbers. To close those, every segment of such a flow would have to leave the fast path. |
| **Take early reuse out.** | Chosen. A port that has rested for the whole hold-down needs no argument about numbers or servers. |

A flow that a worker of 2c715550 opened on such a port may move to a new worker during an upgrade. For the rest of that hold-down it is then protected by its windows alone, as a successor's flows are.

## Cost

Not timed. Each clean close of a translated connection works out the order of its ports, to see whether it needs a note. A note is 18 bytes. A SYN that takes a port early has first looked in vain at about 100 free ones.

## What stands in the way

- The port is the longest rested of a sample, and on a shared address the first three eighths are never taken early. In a pool of 16 addresses or more, neither is a port that a host had of its paired address.
- Connections that end by a reset, as many load generators' do, still rest for the whole hold-down.
- A record does not count wraps, so an upload of over 4 GiB may pass for a short one.
- Only Linux was tried as the server.

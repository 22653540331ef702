# Trust between nodes

**The problem.** Whoever can reach a worker's port could otherwise inject packets into a tenant's flow, renew a
fenced worker's lease, or acknowledge packets that nobody processed. Whoever can reach a coordinator could join as
a worker and be sent flows. The checks must fit the packet path: a worker hears 200 switches, 25,000 datagrams a
second, most of them small.

## Datagrams

Each is *sealed* with 32 bytes: version, sender, counter, and an AES-GMAC tag over the payload. There is a key for each direction
between two *lives*, derived with HKDF from `fabric.secret`, which all switches and instances share, the tier's id, and both ends'
names and incarnations. So a datagram is good for one receiver only, dies with either end's life, and needs no handshake.

| option | why not, or why | |
| --- | --- | --- |
| DTLS or QUIC on each link | 12,800 handshakes at full size, and again after each restart, before a packet can move | reasoned |
| One key for the tier | Nonces would need coordinating, and a datagram for one worker could be replayed to another | reasoned |
| Encrypt as well (AES-GCM) | The same packets cross the edge as plain VXLAN, so it would hide nothing | reasoned |
| **GMAC, a key for each direction and life** | The payload is associated data: it is read once and never copied | measured below |

Sealing and opening together take 0.30 µs for 100 bytes, 0.44 µs for 1,400 and 0.82 µs for 8,900, with the key in
the cache. The kernel takes 2 µs for the same small datagram. A peer costs 1.7 KB (two keys and a replay window), so
200 switches cost a worker 340 KB. A forgery that names an unknown sender costs 1.0–1.3 µs, because its key has to be
derived, and leaves nothing behind: only an authentic datagram adds or replaces a key.

A repeated nonce gives GMAC's key away, and there were two ways to repeat one. A sender keeps one key for each
peer, so sending to a peer's new life and then to its old one derives the old key again; the counter therefore
belongs to the peer's name, and outlasts the keys. And a log restored from a backup could hand out an incarnation
twice; counters therefore start at the wall clock's nanoseconds.

A receiver remembers at least the last 1,984 counters of each sender. Anything later than that is rejected, which
is the same as losing it.

## Connections

Mutual TLS 1.3, with one certificate for each role. The role is a DNS name under `ferry.invalid`, so ordinary name
checks, etcd's too, can demand it. A hello names the node, and must agree with the certificate; the role then
limits which messages it may send. The authority's key is thrown away when the keys are made.

Handshakes run on one extra thread, without blocking, for 3 s and 16 KiB at most, and 512 at a time. A thread for
each handshake, or a fixed pool, was rejected unmeasured: a few silent callers fill a pool. When all 512 places are
taken the *oldest* stranger goes, silent ones first, because refusing the newest would let a crowd keep real peers
out. 1,640 nodes that dialed one coordinator together were all in 1.7 s after it started, on a busy machine, and
cost it 15 MB.

The first connection of every process took 32–48 ms, and we took it for the dial. It was the TLS library gathering
CPU jitter to seed its generator. Seeded from the kernel (`.cargo/config.toml`), it takes 2.4 ms.

## What this does not do

- All switches and instances share the fabric secret, and a certificate proves a role and not a number. One that
  is broken into can speak as any switch or worker on the fabric, though never as a coordinator. That includes
  the little that switches [pass on for the leader](stranded-workers.md).
- Certificates do not expire and cannot be revoked. Changing keys means restarting the tier.
- A flood of well-formed TLS greetings can use up the handshake thread's core, and at over 512 in a round trip
  keeps new connections out. Packets and open connections do not pass through that thread.
- A flood at a fabric port that outruns its reader fills the socket, and real bundles are lost and sent again.
- The edge is plain VXLAN, guarded only by the list of peers.

# Replacing keys under traffic

## The problem

In 8a53ebb8 a tier had one certificate for each role, valid until the year 4096. The root's key was thrown away, only the first root in
`ca.pem` was read, and there was one fabric secret. An operator's trial showed that the only way to change any of it was to stop the
tier. A new `fabric.secret` on one node was reported as a fault of the network. [trust.md](trust.md) has the original design.

## Options

Only the chosen design was built. The others lost on argument, and have no figures.

| question | chosen | others, and why not |
| --- | --- | --- |
| How do new keys reach a node? | The operator copies files, and the node reads them every second. | Through the tier: a stolen node would get them too. On SIGHUP: one more step to forget, and a mounted secret sends no signal. |
| Who says when to switch? | The files, in three rounds. The command waits for every node's report between rounds. | One round of files and two records in the log: log members and people read no table, and a restored backup would take the keys back in time. |
| Could the old root sign the new? | No. | It saves one round, but released directories have no root key, and the fabric secret needs three rounds anyway. |
| How is one node shut out? | A rotation without it. | A revocation list: the node has the fabric secret, so a list alone would look like safety and give none. |
| How does a receiver choose a secret? | One spare bit of the header has the generation's parity. | To try both doubles the cost of a bad datagram. A byte for an id lengthens every datagram. |
| How does etcd take a new root? | Its supervisor restarts it, once both other members answer a read. | A second patch to its TLS code: more to port, and old connections would stay open. |
| Where do reports travel? | In a frame of their own, below the state machines. | As a message: the simulator and the golden files would carry something that no rule reads. |

Every certificate expires with its root, so there is one date to watch and one procedure. Validity still begins in 1975: a start date
protects nothing here, and would keep out a host whose clock is behind.

A datagram has the same length and the same cryptography as before. Opening one compares one more byte, in the entry that it reads
anyway, and sealing copies a sender that it used to compute. This was not timed.

## Runs

All used the dev build, on four cores of a busy machine.

| run | result |
| --- | --- |
| `scenarios/faults/new-keys.toml`: 50,000 flows, 50,000 packets a second, a scale every 3 s | No violation, and no aborted move. The rotation took 9.8 s, and the longest pause was 10.9 ms. The scale that began with step 1 took 1.6 s, against 0.07 to 0.27 s for the others. |
| The same with a scale every 150 ms, so that moves meet every restart and reconnection | No violation in 4,452 pauses, of which the longest was 11.1 ms. Nine of 80 scales were replaced by the next, and those had 32 aborted moves. |

## What was not foreseen

- The name of a switch's default state directory was a hash of `ca.pem`, so a rotation would have lost the switch its disk. A tier's keys
  now have a lasting name, the first root's fingerprint, which later roots carry.
- TLS checks a certificate only in the handshake. A revoked instance would have kept its connections for months, so they are closed
  when their root goes, spread over two seconds.
- `scp` does not copy a deletion. So a step never removes a file, and which secrets count follows from `ca.pem` and the certificate.
- Waiting for the other log members deadlocks if no member can reach another, as after the certificates have expired. A member whose
  etcd lacks the root of its own certificate therefore restarts it at once.

## What is left

Switches and instances still share one fabric secret, so any of them can forge another's datagrams until it is rotated out. A rotation
needs all three log members. A revoked coordinator that still leads cannot be asked about the rotation. The hash key never changes.

## Review

A review found no way to repeat a nonce: a counter belongs to a receiver, and outlasts every change of secret. It mended these, and one
test now revokes a coordinator and a switch while an instance is down.

- A revoked name was never waited for again. A new host that took it, with its role's certificate, could be cut off by the next rotation.
  The excuse now ends with the rotation.
- `--skip` excused a node that answered, and might have flows. It now excuses only silence. A first attempt went by the node's
  report alone, and so could not skip a frozen switch, whose connection stays open.
- A revocation of a coordinator that was resumed by `rotate --keep-tokens` left it the operator's token.
- `revoke` accepted a running coordinator, and a mistyped name, for which it reported success and gave the real node new keys.
- Every node verified its certificates each second, which took 0.14 cores for 264 nodes. It now compares the files' bytes first. The gain was not timed.

These are left, all found by reading. Nothing in `ferry status` says that a rotation is unfinished. If one is left until its *new*
certificates expire, `--unchecked` must pass through step 3, which closes old connections that cannot be made again. A node's report does
not cover its fabric secret, so one that was edited by hand shows only at step 2.

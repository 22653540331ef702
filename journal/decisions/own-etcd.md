# An operator's etcd, and members that move

## The problem

Debian's etcd 3.4.23 could already hold the log, but only if it showed Ferry's own certificate. Any other mistake gave "no member answered
in time". A second tier on the same cluster silently took over the first. Nobody compacted it, and it grew by 41 KB in 90 idle seconds,
which reaches the default quota in about eight weeks. And Ferry's own members could never change their addresses.

## Decisions

**The prefix** is added and removed in the one call that sends a transaction. Digests cover the key without it, so the schema and the
disk checks did not change. An `owner` key holds the name of the tier's keys, since an operator's authority ties no cluster to a tier.

**Compaction** is of a whole cluster. To compact always would discard the history of other users, and never to do so stops the tier in
two months. So Ferry counts its own keys and all keys at one revision, and compacts if the counts agree. Otherwise it warns once.

**The limit on requests** is 1.5 MiB by default, and a snapshot is one request. To split snapshots would end the rule that each write is
one transaction. It is a requirement instead, which a coordinator checks at its start by a read of 2 MiB. That finds the default, but
not a limit that has been raised too little.

**A member at a new address.** To remove and add a member changes the quorum, which the argument in [log-disks.md](log-disks.md) takes to be
fixed. Names in `--members` would not help a log that exists. So `ferry log-move` has etcd update the URL, and the member keeps its id.
The disk check relied on an id being the hash of its URL. To keep it as strict, a moved member's URL carries a checksum as its user name.
A fragment would read better, but etcd appends paths to these URLs as text. The move is a command, and not something that a starting
member does, because the old host could return and move the member back.

**A switch at a new address** still needs `ferry forget`, and its refusal now says so. The same address is what proves that the old
process has ended. A switch that is only cut off may still renew leases and hold packets, and no timeout can tell the two apart.

## Runs

`crates/ferry/tests/log/stock.rs` runs one member of the distribution's etcd. Once each, three members of 3.4.23 and of 3.7.4 were also
run with RSA certificates from OpenSSL, host names, and a role limited to the prefix. A tier with no switches or instances was founded,
and outlived etcd's leader. A wrong prefix was named as a missing permission. A client certificate of X.509 version 1 is refused by
rustls, with that reason.

## Review

- **One backup could damage all three disks.** Given the tier's own files as `--log-ca`, `--log-cert` and `--log-key`, any command wrote
  `owner` to Ferry's own members. It has no digest, so the disk check then called every disk damaged (shown with `ferry backup`).
  Since `--log-prefix` demands `--log-ca`, the mistake was invited. `--log-cert` now refuses the certificates that those members admit.
- **A member that had been moved could run at its old address too.** It could not copy a disk, but by reading it could resume on its own
  if another member was stopped and behind it, and one that was only cut off kept voting. A member now asks the others for the list of
  members, before it starts and every second, and exits if its id has moved. That leaves a second or two after a partition heals, and
  any time for which the others have no quorum to answer with. Only a new id, or a check in etcd's transport, would close that.
- The disk check is as strict as before: a changed id or address fails either the hash or the checksum.
- A tier with Harborline's 384 addresses, 16,384 slots, 64 workers and 512 backends, but 8 switches, had a snapshot of 347 KB after six
  rescales (a backup of a freshly restored log). Full histories and 200 switches should about double that, which is an estimate.
  The default limit is therefore a risk for tiers with very many tenants or routes.
- Compaction looks at one revision. Another user who has no key at that moment loses history that is older than `--log-retention`, and no key.

# What a restore does about changes since the backup

The merging that this entry describes has been replaced by [a confirmation](restore-confirmation.md).

## The problem

A backup's configuration may give a range, an address or a VIP to a customer who no longer has it. The restore used to replay a list of losses that survivors
reported. Independent tests found it wrong in four ways, all silent: [restore-wipes-routes](../bugs/restore-wipes-routes.md), [second-restore](../bugs/second-restore.md),
[regained-range](../bugs/regained-range.md) and [former-vip-address](../bugs/former-vip-address.md).

## Options

Only the last was built.

- **Mend the replay.** It would still know only the last 4,096 removals, and would need an order between the versions of different histories.
- **Put the survivors' configuration in force.** Nothing would be lost, but a restore would no longer bring back the backup, which is what it promises.
- **Compare the two configurations.** The leader fetches one survivor's table, and asks of each host, address and VIP whether it has the same holder in both.

The leader logs the result as an ordinary change of configuration, and not as a rule that each coordinator applies. So a coordinator of format 7 follows it
during an upgrade. The old replay stays only to read records that such a build has logged.

## What a comparison alone gets wrong

Monday's backup is restored, and then Friday's. The survivors now run Monday's configuration, which lacks a tenant that was added on Tuesday. Was it removed,
or only left out? So a restored table keeps the holdings that the first comparison saw and its configuration lacks, up to 16,384.
Beyond that the second restore withholds those hosts, and says so. A table that [remembers nothing](../bugs/wrong-backup-first.md) counts only for its own removals.

A node that has been cut off since before the backup would make every later route look removed. So the log notes how far it knows each earlier history, and ignores older tables.

A VIP that had none of its former backends was at first closed too. Seven simulator seeds then failed, since a service that had only moved to new servers
refused every connection. It now keeps the later backends, which is right whether or not it has changed hands.

## Cost

A restore after a change of configuration takes one more round of introductions, and the transfer of one table. Nothing else sends or logs more.
A route of `edge.routes` that has moved to wholly other next hops is withheld, since nothing shows that its hosts are the same. If a shared address has become
a tenant's own, it is retired, and the others may have none until the operator repeats that change.

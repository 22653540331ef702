# Confirming a command on an operator's own etcd

## The problem
An unmodified etcd member votes on an old disk, so a write that only a quorum has can be undone ([own-etcd-rewind](../bugs/own-etcd-rewind.md)). Two earlier fixes had coordinators put lost writes back. Each left a case in which no coordinator remembered.

## The options
| option | for | against |
| --- | --- | --- |
| Every write waits for all members | Nothing is ever lost. | No lease from the leader and no failover while one member is down. |
| Refuse a command while a member is down | Nothing is in doubt, unless the member dies just then. | No drain and no `ferry forget` after the loss of a host, which is when they are needed. |
| Coordinators keep their state on disk | Failovers are covered too. | A third kind of disk, which can be put back as well. |
| Add every command to the witnesses' chain | The loss is noticed. | It brings nothing back, and the lost drain of a spare would cost a restore. |
| **The command takes effect, and its answer waits** | One layer in the API. No message, record or format changes. | An operator sees failures of commands that have worked. |

## How many members
A write is undone if those that lack it, with one that has been put back, are a quorum. So `n - quorum + 2` must have it: 3 of 3, 3 of 4, 4 of 5, 5 of 7. With five members one may be down. A cluster of one has no such number, and its one member has to do.

The count comes from etcd's list of members and the id in each answer, and not from `--log`, which may name one member or a load balancer. Learners do not vote, and are left out.

## What it relies on
A member that has applied a write is taken to have it on disk. One that loses power in that very moment, and is not given the write again before another member is put back, is a second fault.

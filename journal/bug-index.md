<!-- Written by tools/known-issues from the files in journal/bugs. -->
# Bugs by mechanism

Each bug is filed under the mechanism that its first test exercises. Those with no mark are mended.

## Address ranges that change hands

- [backend-range-two-holders](bugs/backend-range-two-holders.md): a range of backends had two holders between the steps of a change
- [bundled-old-holder](bugs/bundled-old-holder.md): a removed tenant's hosts went on as their neighbour's, in edge bundles
- [bundled-same-mac](bugs/bundled-same-mac.md): a removed tenant passed for a neighbour that had the same next hop and `mac`
- [churn-ends-drain](bugs/churn-ends-drain.md): thousands of later backends end a draining backend's connections
- [cut-node-delays-holder](bugs/cut-node-delays-holder.md) (**open**): a cut-off node keeps a range's new holder waiting
- [cut-switch-admits-old-holder](bugs/cut-switch-admits-old-holder.md): a switch with an old table opened flows for a range's last holder
- [cut-worker-keeps-holder](bugs/cut-worker-keeps-holder.md): a worker with an old table sent the next holder's answers to the last
- [foreign-fragments](bugs/foreign-fragments.md): sound fragments from outside were dropped as `bad_checksum`
- [former-port-trimmed](bugs/former-port-trimmed.md): another tenant's churn made a draining backend answer from the pool
- [grown-range](bugs/grown-range.md): a range that grew inside its neighbour's was refused, and later passed for the neighbour's
- [hairpin-fragments-mix](bugs/hairpin-fragments-mix.md): a switch can join two tenants' hairpinned fragments
- [ipv6-error-crosses](bugs/ipv6-error-crosses.md): one tenant's ICMPv6 errors ended another's flows
- [later-neighbour](bugs/later-neighbour.md): a removed tenant's bundles passed for those of a later neighbour
- [left-out-port-barred](bugs/left-out-port-barred.md) (**open**): After a failover, a host that keeps calling from a former backend's port stays refused
- [merged-halves](bugs/merged-halves.md): a tenant was cut off when it merged its routes for parts of a removed range
- [migrate-own](bugs/migrate-own.md): hosts in a range that was once another customer's lost packets when their next hop moved
- [newcomer-changed-hands](bugs/newcomer-changed-hands.md): a new worker drops the packets of a range that changed hands long ago
- [newcomer-vip](bugs/newcomer-vip.md): a new worker gave a VIP's waiting packets to its next tenant
- [next-holder](bugs/next-holder.md) (**open**): a range's new holder can get the old holder's flows
- [other-hop](bugs/other-hop.md): bundles were dropped from a next hop that the removed route never had
- [other-protocol](bugs/other-protocol.md): a forward of TCP broke its host's UDP from the same port
- [own-address-fragments](bugs/own-address-fragments.md): An address that had become a tenant's own could still have others' flows
- [own-route-remembered](bugs/own-route-remembered.md): a route was remembered as removed when only part of it changed hands
- [paused-former-backend](bugs/paused-former-backend.md) (**open**): a removed backend's stream is taken for a call after a pause
- [peer-bundles-old-holder](bugs/peer-bundles-old-holder.md): a removed tenant's bundles passed from one of its peers
- [readded-backend](bugs/readded-backend.md): a backend in a range that had once been removed lost its first answers
- [readded-forward-refuses](bugs/readded-forward-refuses.md): a forward that was put back refused its own live UDP flows
- [removal-closes-side](bugs/removal-closes-side.md): removing any named tenant closed a tenants' side that had no routes
- [removal-forgotten](bugs/removal-forgotten.md): the table forgot a removal that a worker had yet to hear of
- [removed-forward-blocks-port](bugs/removed-forward-blocks-port.md): a host could never again call out from a port whose forward was left out of the file
- [removed-tenant-goes-on](bugs/removed-tenant-goes-on.md): a removed tenant's hosts went on as the default tenant's
- [removed-tenant-joins-neighbour](bugs/removed-tenant-joins-neighbour.md): a removed tenant's hosts went on as those of the tenant around it
- [removed-vip-streams](bugs/removed-vip-streams.md): a removed backend's UDP reached its old clients from a port of the pool
- [removed-vip](bugs/removed-vip.md): a removed VIP's flows went on, and reached its old tenant after another had the address
- [restored-narrower](bugs/restored-narrower.md): a restore cut off a tenant's route for part of a removed range
- [shadowed-holder](bugs/shadowed-holder.md): a second holder's removal let the first one pass again
- [shared-drain](bugs/shared-drain.md): removing one VIP broke the drain of another that had the same backend
- [stalled-fragments-join](bugs/stalled-fragments-join.md): a stalled switch joined fragments that had come seconds apart
- [tidy](bugs/tidy.md): merging a route into its tenant's wider one dropped its bundles
- [unnamed-to-named](bugs/unnamed-to-named.md): a removed route of the default tenant passed for a named tenant with the same `mac`
- [unrouted-source](bugs/unrouted-source.md): a named tenant escaped its quota by sending from addresses with no route
- [upgrade-replays-removals](bugs/upgrade-replays-removals.md): an upgrade cut off hosts in a range that a tenant had left long before
- [wider-hop-keeps-old-holder](bugs/wider-hop-keeps-old-holder.md): a range's last holder was let in by a wider route through its next hop

## Backups and restores

- [abandoned-size](bugs/abandoned-size.md): an upgrade took up a scale that the old build had given up
- [answers-leave-by-nat](bugs/answers-leave-by-nat.md) (**open**): after a lost log, a backend that nobody remembers has its answers translated
- [backup-exit-code](bugs/backup-exit-code.md): a refused backup or restore exits with 1
- [backup-too-large](bugs/backup-too-large.md): a backup succeeds, and cannot be restored to the same etcd
- [drained-refilled](bugs/drained-refilled.md): a restore filled a drained instance
- [edit-before-survivors](bugs/edit-before-survivors.md): a comparison undid changes that were confirmed after the restore
- [former-vip-address](bugs/former-vip-address.md): a restore forgot a public address that had been a VIP
- [full-disk-backup](bugs/full-disk-backup.md): a backup to a full disk leaves a broken file under its name, and a new backup's folder is not synced
- [half-forgotten](bugs/half-forgotten.md): after a restore, `ferry forget` succeeds and leaves a dead switch listed
- [large-restore](bugs/large-restore.md): a large backup took in no later address
- [moved-coordinator](bugs/moved-coordinator.md): a coordinator at a new address led instances that it could not hear
- [old-backups](bugs/old-backups.md): a backup of an earlier format cannot be restored, and the runbook's upgrade across formats ends every connection
- [overwritten-former-table](bugs/overwritten-former-table.md): a switch that restarted twice forgot the lost tier's backends
- [own-etcd-restore](bugs/own-etcd-restore.md): a restore's own record was too large for etcd, and no coordinator led
- [recovered-into-lost-tier](bugs/recovered-into-lost-tier.md): a switch that was restarted before the last old instance blocks the new tier
- [recovered-switch-leaves](bugs/recovered-switch-leaves.md): a recovered switch takes a partition for the end of its tier
- [refounded-misses-orphan](bugs/refounded-misses-orphan.md) (**open**): a tier that is founded anew may not know a lost flow for one
- [regained-range](bugs/regained-range.md): a restore took a range that its tenant had again
- [restore-before-finalize](bugs/restore-before-finalize.md): a restore while format 7 is active forgets removed routes
- [restore-cuts-too-large](bugs/restore-cuts-too-large.md): a restore waits for ever if the routes that it cuts do not fit in one write
- [restore-drops-range](bugs/restore-drops-range.md): after two restores, a tenant's hosts in part of its route were refused
- [restore-mid-move](bugs/restore-mid-move.md): a restore undid a logged change that was in the backup
- [restore-unfinalizes](bugs/restore-unfinalizes.md): a backup from before the finalization made a restore forget former holders
- [restore-wipes-routes](bugs/restore-wipes-routes.md): a restore took every route from two tenants
- [restored-backend-range](bugs/restored-backend-range.md): a restore gave a range of backends back to its former holder
- [restored-forward](bugs/restored-forward.md): after a restore, connections to a tenant's own address reached its former holder
- [restored-moved-switch](bugs/restored-moved-switch.md): a restore waited for a switch that was running
- [restored-range](bugs/restored-range.md): a restore could give a range back to its former holder
- [restored-removed-tenant](bugs/restored-removed-tenant.md): after a restore, a removed tenant's hosts passed as the default tenant's again
- [restored-same-name](bugs/restored-same-name.md): a restore took a later tenant of the same name for the one in the backup
- [restored-undone-change](bugs/restored-undone-change.md): a change that waited only for a new peer, and was undone, comes back in a restore
- [reused-backend](bugs/reused-backend.md): a restore gave a VIP back a backend that had become another's
- [second-restore](bugs/second-restore.md): a second restore gave a range back to a removed tenant
- [slow-restore](bugs/slow-restore.md): `ferry restore` hangs in silence over an ordinary remote link
- [slow-survivor](bugs/slow-survivor.md): a restored tier served before a survivor's table had arrived
- [split-vip](bugs/split-vip.md): a restore gave a VIP's UDP back to its former tenant
- [survivor-half-change](bugs/survivor-half-change.md): a restore took half of a change
- [survivor-unseen](bugs/survivor-unseen.md): a restore missed the survivors' change
- [waiting-forward](bugs/waiting-forward.md): a restore opened a tenant's forward on an address that had gone to another tenant
- [wrong-backup-first](bugs/wrong-backup-first.md): a mistaken restore spoiled the right one

## Balancing and health checks

- [affinity-sibling](bugs/affinity-sibling.md): a change to one port of a host moved the clients of its other ports
- [affinity](bugs/affinity.md): backends that took no connections changed which host a client got
- [backlog-health](bugs/backlog-health.md): healthy backends were marked down after an outage
- [check-never-acks](bugs/check-never-acks.md): an HTTP check takes out a healthy backend whose status comes in a second write
- [check-without-push](bugs/check-without-push.md): an HTTP check fails at a backend that waits for PSH
- [checks-behind-queue](bugs/checks-behind-queue.md): healthy backends were listed as down while their checks waited for a full link
- [checks-starved](bugs/checks-starved.md): repeats of silent backends' checks kept other backends from being checked
- [dear-large-vip](bugs/dear-large-vip.md) (**open**): each new flow at a VIP hashes all its backends
- [early-hints](bugs/early-hints.md): a check failed on `103 Early Hints`
- [flap-backend](bugs/flap-backend.md): repeated health checks passed together
- [forgotten-backend](bugs/forgotten-backend.md): an old backend's answers left by the NAT after the log was lost
- [former-ports-one-slot](bugs/former-ports-one-slot.md) (**open**): Former backends that call one server from their old port share one slot's ports
- [forwarded-hold-down](bugs/forwarded-hold-down.md): a new port forward ignored its port's hold-downs
- [gone-stream-after-death](bugs/gone-stream-after-death.md): After a failover, a removed backend's UDP stream reaches its former client from the pool
- [hairpin-renumbered](bugs/hairpin-renumbered.md): a backend was shown a public port that another tenant's flow had
- [health-after-cut](bugs/health-after-cut.md): healthy backends were sometimes still marked down after an outage
- [health-forgotten](bugs/health-forgotten.md): a change of protocol put a failing backend back to use
- [kill-default-forward](bugs/kill-default-forward.md): `--tenant default` misses connections through that tenant's forwards
- [kill-default-tenant](bugs/kill-default-tenant.md): `ferry flow kill --tenant default` ends the backends' own connections
- [kill-untold-ping](bugs/kill-untold-ping.md): neither end of a killed ping is told
- [one-blind-checker](bugs/one-blind-checker.md): one instance could take a backend out for all, or keep it out
- [readded-keeps-nat](bugs/readded-keeps-nat.md): forwarding to a port a second time broke its NAT flows without ending them
- [retried-checks](bugs/retried-checks.md): repeated health checks were counted wrongly
- [shed-checks](bugs/shed-checks.md): an overload took healthy backends out
- [slow-clock-keeps-drain](bugs/slow-clock-keeps-drain.md): a leader with a slow clock puts off a drain's deadline for its successors too
- [swallowed-checks](bugs/swallowed-checks.md): a silent switch took healthy backends out of service
- [swallowed-refusal](bugs/swallowed-refusal.md): after a failover, the NAT dropped the tier's own errors about hairpinned lookups
- [twin-ends-drain](bugs/twin-ends-drain.md): removing a TCP VIP ended another VIP's draining UDP flows at the same address and port
- [verdict-holds-packets](bugs/verdict-holds-packets.md): with very many backends, each change of health held all packets
- [who-backend-or-tenant](bugs/who-backend-or-tenant.md): a backend's flow and the default tenant's look the same

## Commands, the API and upkeep

- [absent-instance](bugs/absent-instance.md): a resumed roll passed over a fenced instance in silence
- [big-log](bugs/big-log.md): the log grows too large to read, and then no coordinator leads and no backup can be taken
- [crashing-build](bugs/crashing-build.md): a roll went on although each new process crashed
- [crowded-handshake](bugs/crowded-handshake.md) (**open**): a flood of connections keeps an operator out of the API
- [down-deletes-keys](bugs/down-deletes-keys.md): `ferry down` deletes a real tier's keys from a folder that is no local tier's
- [dry-run-passes](bugs/dry-run-passes.md): a dry run passed a change that the leader refused
- [endless-catch-up](bugs/endless-catch-up.md): a node that misses some changes of a large configuration never catches up
- [fenced-exit-bill](bugs/fenced-exit-bill.md): an instance that is fenced while it leaves exits without its counts
- [forgotten-still-failed](bugs/forgotten-still-failed.md): the status asked for an instance that had been forgotten
- [green-page](bugs/green-page.md): the page and the status are green while the tier is in trouble
- [hung-worker](bugs/hung-worker.md): one hung worker keeps its instance from exiting, and stops a key rotation
- [id-clash-with-no-leader](bugs/id-clash-with-no-leader.md): two instances with one id displace each other while no coordinator leads
- [impatient-search](bugs/impatient-search.md): a command gave up a search for flows that was making progress
- [in-force](bugs/in-force.md): `ferry config` says "in force everywhere" while a switch has not got the change
- [keyless-search](bugs/keyless-search.md): a request carried on another's search for ports, and ended a connection
- [keys-flag-ignored](bugs/keys-flag-ignored.md): without `--api`, a command ignored `--keys` and acted on the local tier
- [kill-twice](bugs/kill-twice.md): a kill that was repeated with its key ended later connections
- [lost-host](bugs/lost-host.md): a roll could not get past a host that never came back
- [misleading-diagnoses](bugs/misleading-diagnoses.md): some messages point at the wrong cause
- [nat-log-tail](bugs/nat-log-tail.md): a killed instance loses the NAT log's last lines
- [port-zero-taken](bugs/port-zero-taken.md): an instance that listens on port 0 sometimes exits as it starts
- [refound-bill](bugs/refound-bill.md): a tier that is founded anew bills nothing for instances that keep their hosts
- [replayed-key](bugs/replayed-key.md): a request that comes again with its key is told that nothing was changed
- [reroll-lifts-cordon](bugs/reroll-lifts-cordon.md): a roll that is begun again loses an operator's cordon
- [roll-absent](bugs/roll-absent.md): `ferry roll` exited with 0 although it had passed over an instance
- [roll-drained](bugs/roll-drained.md): a roll left all traffic on an instance that an operator had drained
- [roll-fills](bugs/roll-fills.md): a roll filled an instance that an operator had drained
- [roll-shrinks](bugs/roll-shrinks.md): a roll does not refill an instance that was once drained
- [runbook-gaps](bugs/runbook-gaps.md): some of the runbook's steps fail or are incomplete
- [scale-hangs](bugs/scale-hangs.md): an operation never ended while the witnesses lacked the log
- [search-blames-leader](bugs/search-blames-leader.md): `vip add` said that no leader answered when a slot could not be searched
- [shared-user](bugs/shared-user.md): on the runbook's hosts, a switch can read the coordinator's and the log's keys
- [slow-kill](bugs/slow-kill.md): with a slow log, `ferry flow kill` ended nothing
- [traffic-vip-form](bugs/traffic-vip-form.md): `ferry traffic --vip` rejected the form that it prints
- [unconfirmed-in-force](bugs/unconfirmed-in-force.md): a change was called in force while the nodes of a lost log ignored it
- [viewer-memory](bugs/viewer-memory.md): a viewer could exhaust a coordinator's memory
- [viewer-stalls](bugs/viewer-stalls.md): a viewer's large answers keep operators out, and can use up a coordinator's memory

## Configuration

- [crowded-search](bugs/crowded-search.md): other tenants' flows hid the one that a new backend would end
- [cut-config](bugs/cut-config.md): a file that was cut short near its end was accepted
- [default-slots](bugs/default-slots.md): with one public address, the default `slots` left each 1,000 ports and not the promised 1,500
- [drain-ends-early](bugs/drain-ends-early.md): a drain ended by a clock that had been read once
- [duration-crash](bugs/duration-crash.md): a duration that overflowed crashed the coordinator
- [early-next-hop](bugs/early-next-hop.md): a tenant's new next hop was used before every switch admitted it
- [fast-leader-ends-drain](bugs/fast-leader-ends-drain.md): a new leader with a fast clock ends drains early
- [forward-ends-new-flow](bugs/forward-ends-new-flow.md) (**open**): a flow that opens just as its port is forwarded is ended with no `--force`
- [forward-unseen](bugs/forward-unseen.md): a forward took a port that a flow had, because its slot was not searched
- [freed-vni-to-tenant](bugs/freed-vni-to-tenant.md): a named tenant could get a VNI that a late node still took for a side's
- [health-port-ends-flow](bugs/health-port-ends-flow.md): a health check took a port that was in use
- [health-port](bugs/health-port.md): `vip set --health-port` dropped the check's HTTP path
- [inherited-forward](bugs/inherited-forward.md): an address passed to another tenant with the last one's port forwards
- [init-takes-cut-file](bugs/init-takes-cut-file.md): `ferry init` founds a tier from a file that is empty or cut short
- [keys-across](bugs/keys-across.md): until an upgrade was finalized, a repeated kill answered that it had ended no flow
- [keys-ignored](bugs/keys-ignored.md): VIP requests and kills ignored their idempotency keys
- [long-duration-refused](bugs/long-duration-refused.md): `ferry prune --keep 999y` is refused
- [many-backends](bugs/many-backends.md): the search for flows on new backends' ports outlasted the command
- [over-limit](bugs/over-limit.md) (**open**): a VIP whose `max_flows` is below the number of slots exceeds it, and refuses early
- [own-address-shared](bugs/own-address-shared.md): a tenant's own address served other tenants while a switch was awaited
- [peer-warning](bugs/peer-warning.md): a working peer was said to be dropped
- [refused-yet-changed](bugs/refused-yet-changed.md): a refused VIP command had changed something
- [slow-too-large](bugs/slow-too-large.md): a change that etcd was slow to refuse as too large left the tier with no leader
- [stale-switch](bugs/stale-switch.md): a switch that missed a rollout was ready before it had caught up
- [tenant-peers-unguarded](bugs/tenant-peers-unguarded.md): a file could take a tenant's peers away with no warning
- [unprintable-limit](bugs/unprintable-limit.md): a VIP's limit could be too large for the configuration file
- [unresolved-coordinator](bugs/unresolved-coordinator.md): one name that does not resolve keeps every coordinator from starting
- [unsearched-put](bugs/unsearched-put.md): `PUT /v1/config` ended flows on a new backend's port without `force`
- [vip-remove-forgets](bugs/vip-remove-forgets.md): `vip remove` could make the table forget a removal that a node lacked

## Failover and leases

- [blind-leader](bugs/blind-leader.md): a leader that hears no instance stays in office
- [diluted-by-restart](bugs/diluted-by-restart.md) (**open**): nodes that restart forget how an outage began
- [diluted-outage](bugs/diluted-outage.md): a scale during an outage ends the connections of instances that never died
- [far-worker](bugs/far-worker.md): an instance whose every renewal came too late served nothing, and got no heir
- [final-fence](bugs/final-fence.md) (**open**): a worker that returns after its fence, and before its successors, loses its flows
- [fourth-death](bugs/fourth-death.md) (**open**): after a restore, or a slot's fourth failover in two minutes, DNS and pings are refused for two minutes
- [half-deaf](bugs/half-deaf.md): an instance that hears only a few switches gets its heirs after six seconds
- [late-heirs](bugs/late-heirs.md) (**open**): a dead instance's flows are not reset within five seconds
- [late-switch-loss](bugs/late-switch-loss.md): after a death, a switch that is late with the table drops the packets of the heir's live flows
- [leader-cut-before-fence](bugs/leader-cut-before-fence.md) (**open**): a failover takes over five seconds if the leader is cut off just before the fence
- [missed-deal](bugs/missed-deal.md): a switch that misses the first deal drops live flows' packets
- [mute-leader](bugs/mute-leader.md): a leader that nobody hears names heirs, and they never serve
- [named-side-many](bugs/named-side-many.md) (**open**): 64 mute next hops hide that an instance has lost a whole side
- [needless-fence](bugs/needless-fence.md): a worker lost its flows though no other had a lease
- [quarantine-behind-stalled-disks](bugs/quarantine-behind-stalled-disks.md) (**open**): a quarantine outlasts its timeout while a switch leaves and the witnesses' disks stall
- [relay-fills](bugs/relay-fills.md): each retry of a scale left more slots with the same relay
- [second-blip](bugs/second-blip.md): two cuts of 1.5 s in a row cost an instance its flows
- [slow-after-freeze](bugs/slow-after-freeze.md) (**open**): an instance was slow to serve again after all had been frozen
- [slow-disks](bugs/slow-disks.md): slow disks keep successors from the nodes, and leaders change twice a second
- [slow-link-fenced](bugs/slow-link-fenced.md): an instance whose link is slow loses all its flows
- [slow-log-fence](bugs/slow-log-fence.md): a slow log gets a healthy instance fenced, or all of them
- [stale-heir](bugs/stale-heir.md): an heir that wakes after it was replaced makes a late switch drop the next heir's packets
- [starting-called-cut-off](bugs/starting-called-cut-off.md): a starting instance is called cut off from its next hops
- [unexplained-refusals](bugs/unexplained-refusals.md) (**open**): live flows were refused under random faults, for no known reason
- [unstored-fence](bugs/unstored-fence.md): a fence that the witnesses cannot store resets connections once their disks are mended

## Formats and upgrades

- [new-vni-zeroes-bill](bugs/new-vni-zeroes-bill.md): a tenant lost its totals with a new VNI
- [unmended-in-format-7](bugs/unmended-in-format-7.md): several fixes that keep customers apart need the new build or format 8

## Keys and trust

- [expired-rotation](bugs/expired-rotation.md): a rotation that is finished too late cuts the nodes off
- [lost-authority](bugs/lost-authority.md): a key directory that has lost `authority.json` cannot be rotated
- [lying-node](bugs/lying-node.md) (**open**): one node's false reports can mislead the tier
- [old-authority](bugs/old-authority.md): an `authority.json` from a backup overwrites newer keys
- [old-hosts](bugs/old-hosts.md): an `authority.json` from before a change of hosts undoes it
- [refused-revoke](bugs/refused-revoke.md): a refused `ferry keys revoke` revokes the node all the same
- [revoked-filled-late](bugs/revoked-filled-late.md): a revoked instance can be filled just before its keys are cut off
- [revoked-is-filled](bugs/revoked-is-filled.md): a revoked instance is filled again, and the rotation then cuts it off
- [shared-secret](bugs/shared-secret.md): one node's files can seal datagrams in any node's name
- [silent-revocation](bugs/silent-revocation.md): the status does not show an unfinished revocation
- [stolen-files](bugs/stolen-files.md) (**open**): what a thief can still do with a node's files

## Links between nodes

- [ageless-packet](bugs/ageless-packet.md): a packet can wait for ever for its age
- [between-machines](bugs/between-machines.md) (**open**): across machines, packets are late, and a few have been shed
- [changed-core](bugs/changed-core.md): a worker that changes cores overtakes its own packets
- [core-wait](bugs/core-wait.md) (**requirement**): on a machine with no core to spare, a move pauses flows for over 50 ms
- [deadline-40](bugs/deadline-40.md) (**open**): `hold_deadline = "40ms"` breaks the 50 ms
- [failover-spills-rings](bugs/failover-spills-rings.md): a failover in a large tier sent thousands of links from their rings to UDP
- [forged-icmp](bugs/forged-icmp.md): any host that can send ICMP to an instance makes it drop other tenants' packets
- [heavy-slot](bugs/heavy-slot.md) (**requirement**): a slot that fills half of a switch's store within one hold never moved
- [joins-never-end](bugs/joins-never-end.md): nodes never join if their tables take over about five seconds to arrive
- [large-hand-over](bugs/large-hand-over.md): a slot whose flows change faster than they are copied was paused for too long, or did not move
- [late-abort](bugs/late-abort.md) (**open**): a hold's abort came too late for a small store, and the switch dropped packets
- [long-linger](bugs/long-linger.md) (**open**): a hold comes on top of a doubled linger
- [long-turn](bugs/long-turn.md): a worker with dear packets paused a flow for over 50 ms
- [lost-forward](bugs/lost-forward.md): in a large tier, a held packet whose forward was lost came up to 91 ms late
- [move-burst](bugs/move-burst.md) (**open**): a move's own burst overflows a short queue between nodes
- [one-way-narrow](bugs/one-way-narrow.md): no slot moves to an instance whose way back is narrow
- [reordered-link](bugs/reordered-link.md) (**requirement**): a network that reorders choked a busy link
- [rollback-remap](bugs/rollback-remap.md): in format 9, nobody was told of a switch's drops
- [slow-copy](bugs/slow-copy.md): a full, busy slot does not leave a slow host that is to exit
- [slow-link](bugs/slow-link.md): a full link from a switch to one instance delays the switch's packets for all the others
- [surge-in-every-try](bugs/surge-in-every-try.md) (**open**): a source aborts only three long holds in a row
- [unauthenticated-envelope](bugs/unauthenticated-envelope.md): a forged piece spoils a switch's datagram to an instance
- [unlisted-path](bugs/unlisted-path.md): a switch probes no path to a worker that its table lacks

## Moves

- [crowded-scale-stalls](bugs/crowded-scale-stalls.md) (**open**): on a very crowded host, scales have stalled
- [false-flip](bugs/false-flip.md): a rewound log sends the switches a route for a move that never happened
- [leader-dies-in-rescue](bugs/leader-dies-in-rescue.md) (**open**): a leader's death delays the slots that leave an overloaded worker
- [long-rest](bugs/long-rest.md): a destination that has just become overloaded holds up the move that would end the overload
- [open-move](bugs/open-move.md): a move whose source the leader cannot hear never closes, and blocks every operation
- [second-move-merges](bugs/second-move-merges.md) (**open**): a second move makes a destination's own packets wait behind a moved backlog
- [stale-plan](bugs/stale-plan.md): a scale just after a burst of new flows ended out of balance

## NAT and TCP tracking

- [backend-stream](bugs/backend-stream.md): a backend's stream passed under another VIP's address
- [believed-resets](bugs/believed-resets.md): connections that Linux has reset keep their flows for two hours
- [blind-reset](bugs/blind-reset.md) (**open**): someone who could not see an idle connection could end it
- [dear-early-reuse](bugs/dear-early-reuse.md): one tenant's SYNs to a worn-out server overload a worker
- [dear-one-source-port](bugs/dear-one-source-port.md): a scan from one source port made each of its packets read thousands of records
- [dns-timeout](bugs/dns-timeout.md): `timeouts.dns_ntp` is silently capped by `timeouts.udp`
- [drain-and-switch](bugs/drain-and-switch.md): a switch's crash reset the connections of a healthy backend that was draining
- [early-reuse-late-data](bugs/early-reuse-late-data.md): a late segment reaches the next client of a port that was taken early
- [endless-loss](bugs/endless-loss.md) (**open**): short losses prolong a quarantine only for a bounded time
- [folded-limits](bugs/folded-limits.md): limits that assume equal slots were far too low in a home slot
- [forged-handshake](bugs/forged-handshake.md): someone who can forge both ends of a connection can end it without seeing it
- [forged-odd-answers](bugs/forged-odd-answers.md): Forged packets in a resolver's name let finished lookups fill the pool
- [forged-strays](bugs/forged-strays.md) (**open**): forged packets in a server's name keep tenants from that server
- [full-slot](bugs/full-slot.md) (**open**): a connection is refused for want of a port while the pool has some free
- [given-up-ipv6](bugs/given-up-ipv6.md): an IPv6 flow that was given up was ended in silence
- [guard-after-loss](bugs/guard-after-loss.md): a successor's guard of streams ran from the death, though a loss came later
- [hairpin-late-answer](bugs/hairpin-late-answer.md): a late DNS answer passed in another VIP's name, and reached another tenant
- [hairpin-listener](bugs/hairpin-listener.md): a tenant that listened to one of the tier's own VIPs was never told of a death
- [hairpin-stream](bugs/hairpin-stream.md): A backend's stream to one tenant reached the next tenant that called the same VIP
- [hairpin-waits](bugs/hairpin-waits.md): a hairpinned flow timed out while its packets waited for another worker
- [half-close](bugs/half-close.md): a half-closed connection died after four idle minutes
- [heir-reflects](bugs/heir-reflects.md) (**open**): an heir answered forged TCP segments with no limit
- [kept-at-quota](bugs/kept-at-quota.md): a live flow that was kept for a loss was refused at a quota, and `ferry flow` denied it
- [late-answer-other-vip](bugs/late-answer-other-vip.md): After a failover, an outside client could get a late answer in another VIP's name
- [losses-use-up-ports](bugs/losses-use-up-ports.md) (**open**): under endless short losses, ports were barred twice over, and all at once
- [lost-refusal](bugs/lost-refusal.md) (**limit**): a client that gets none of its errors is remapped unawares
- [martian-error](bugs/martian-error.md): an ICMP error from a martian address reached tenants
- [order-of-a-sleeper](bugs/order-of-a-sleeper.md): one unconfirmed death stopped a slot's new UDP three deaths later
- [outage-remap](bugs/outage-remap.md): flows timed out while the tier lost their packets, and got other ports with no error
- [own-address-dead-switch](bugs/own-address-dead-switch.md): after a switch died, a tenant with its own address could open no TCP
- [paused-stream](bugs/paused-stream.md): a failover halved the wait for a stream that had paused
- [renumbered-hairpin-listener](bugs/renumbered-hairpin-listener.md): a tenant that listened to a VIP under another port was not told of a death
- [renumbered-listener](bugs/renumbered-listener.md): a listener whose backend was shown another port was never told of a death
- [repeated-prompt](bugs/repeated-prompt.md): the tier sends a client many ACKs with the sequence number 0xffffffff
- [restored-guard](bugs/restored-guard.md): a restored tier guarded a former VIP's stream for one timeout
- [retired-addresses-slow](bugs/retired-addresses-slow.md): a large pool with many retired addresses makes new flows expensive
- [retired-backend](bugs/retired-backend.md): new connections went on reaching a backend that was retired or dead
- [returned-switch-holds-dns](bugs/returned-switch-holds-dns.md): a switch that came back kept lookups out for UDP's timeout
- [reuse-hangs](bugs/reuse-hangs.md): short connections hang on a port that their server has in TIME-WAIT
- [reused-port](bugs/reused-port.md): a busy connection was reset if it reused a port about 274 s after the last
- [router-hold](bugs/router-hold.md) (**limit**): a silent switch costs new flows until the router has left it
- [same-first-number](bugs/same-first-number.md): a device that reconnects from the same port and sequence number hangs for two hours
- [same-mac](bugs/same-mac.md): a range's new holder with the same MAC address got the old holder's flows
- [shed-drain](bugs/shed-drain.md): an overload reset the connections of a draining backend that answered everything
- [stale-notice](bugs/stale-notice.md): the error for an ended flow came after the next flow between its ends had begun
- [steered-handshake](bugs/steered-handshake.md) (**open**): a retransmitted SYN went to another backend
- [stray-syn-ack](bugs/stray-syn-ack.md): one stray SYN-ACK in 255 passed for the answer to a client's new SYN
- [third-answer](bugs/third-answer.md): only a server's first two different SYN-ACKs pass
- [two-syn-acks](bugs/two-syn-acks.md): a client that acknowledged the first of two different SYN-ACKs was reset
- [unanswered-strays](bugs/unanswered-strays.md): a ping to the tier, a tenant's echo reply and GRE got no answer
- [unheard-challenge](bugs/unheard-challenge.md) (**open**): a port could not be used again if both ends lost its connection and neither heard a challenge
- [untold-listeners](bugs/untold-listeners.md): refusals to a dead owner's listeners were rate limited
- [viewer-traces-shed](bugs/viewer-traces-shed.md): a viewer's traces made a worker shed live traffic
- [vip-reflects](bugs/vip-reflects.md): every packet that a full VIP refused drew an answer
- [vips-take-tenants-notes](bugs/vips-take-tenants-notes.md): many VIPs' shares add up to all of a successor's notes
- [woken-answer](bugs/woken-answer.md) (**open**): the answer to a woken owner's request can still pass for another flow's
- [woken-owner](bugs/woken-owner.md) (**limit**): a fenced instance that wakes sends under its old mappings, beside its heir
- [woken-two-vips](bugs/woken-two-vips.md): the answer to a woken owner's request passed in another VIP's name

## Next hops

- [arp-probe-lost](bugs/arp-probe-lost.md): packets for an unresolved next hop are lost if ARP fails
- [backlog-silences-hop](bugs/backlog-silences-hop.md): a worker's own backlog makes a healthy next hop silent, and its flows are reordered
- [backlog-to-dead-hop](bugs/backlog-to-dead-hop.md): after a short cut, packets go to a next hop that is known to be dead
- [billed-unsent](bugs/billed-unsent.md): packets that never left were billed
- [bundle-downgrade](bugs/bundle-downgrade.md) (**open**): a next hop that goes back to bundles of version 1 loses a second of packets
- [checked-tenants](bugs/checked-tenants.md): a change of the tenants went over every checked router
- [dead-hop](bugs/dead-hop.md): flows leave a dead next hop after more than 1.5 s
- [dear-backend-stream](bugs/dear-backend-stream.md): a backend's stray datagram cost a digest for every VIP of the tier
- [egress-drops](bugs/egress-drops.md): a worker drops the tier's own bursts on a link that has room for them
- [full-link-blocks-drain](bugs/full-link-blocks-drain.md): traffic that fills a slow link keeps an instance from draining
- [hop-flap](bugs/hop-flap.md): a cut from the switches moves flows between healthy next hops
- [late-agreement](bugs/late-agreement.md): a late next hop and a short wait for a core abort a move
- [late-answer](bugs/late-answer.md) (**open**): a move delays the packets for a next hop that is slow to answer an echo by half a second
- [link-flap](bugs/link-flap.md): a link that drops for half a second loses thousands of accepted packets
- [lost-mtu-probe](bugs/lost-mtu-probe.md): one lost probe makes a route's MTU too small
- [many-hops](bugs/many-hops.md) (**open**): with 1,000 next hops, a move delays packets by 70 to 211 ms, and sheds on an idle tier
- [moved-mtu](bugs/moved-mtu.md): a new instance does not know the MTU that the tier has found
- [mtu-forgotten](bugs/mtu-forgotten.md): a short cut makes a worker forget a path's MTU
- [mtu-spreads](bugs/mtu-spreads.md): one instance's stale MTU spread to the whole tier
- [narrow-link-one-answers](bugs/narrow-link-one-answers.md) (**open**): one tenant's word cannot show that a link is narrow
- [narrow-link](bugs/narrow-link.md): behind a narrow link, a scale lost tenants' large packets
- [neighbour-churn](bugs/neighbour-churn.md): unrelated neighbour entries starve every path
- [neighbours-closed-port](bugs/neighbours-closed-port.md): one tenant's closed port refused another tenant's clients
- [neighbours-mtu](bugs/neighbours-mtu.md): one tenant's machine set the MTU for every tenant on its hypervisor
- [neighbours-orphans](bugs/neighbours-orphans.md): after a failover, one tenant's orphan kept a client from another tenant's backend
- [new-next-hops](bugs/new-next-hops.md): thousands of new next hops stopped a worker's packets
- [no-descriptors](bugs/no-descriptors.md): a worker that is out of descriptors drops accepted packets, and anybody can bring that about
- [oversize-bundle](bugs/oversize-bundle.md): edge bundles exceed the path's MTU
- [own-packets-dropped](bugs/own-packets-dropped.md): a full link dropped the tier's own errors and health checks
- [release-before-sent](bugs/release-before-sent.md): a source releases while its last packets are still on its own host
- [shared-check](bugs/shared-check.md): one tenant's router decides a next hop's health for all
- [shared-socket-arp](bugs/shared-socket-arp.md): paths that share a socket do not wait for ARP
- [slow-return](bugs/slow-return.md): tenants came back to a restarted next hop at 20 a second
- [slow-to-drop](bugs/slow-to-drop.md) (**open**): a link that has just become full queues for a second before it drops
- [spoilt-health-check](bugs/spoilt-health-check.md): one route spoils the health check of another
- [squatted-ports](bugs/squatted-ports.md): any user of an instance's host can make it drop accepted packets
- [throttled-next-hop](bugs/throttled-next-hop.md): a next hop that answered no pings could not use all of its link
- [too-big-unlimited](bugs/too-big-unlimited.md): errors about packets that are too big have no limit on their rate
- [unanswered-release](bugs/unanswered-release.md) (**open**): a path that stalls, or is far, is reordered at the next hop
- [uncounted-release](bugs/uncounted-release.md): the log may call a move confirmed that was not
- [unheard-leave](bugs/unheard-leave.md): a source leaves before its destination has heard that a wait is over
- [unrouted-answer](bugs/unrouted-answer.md): a move from a worker that the switches do not know delays packets by half a second
- [who-held-packet](bugs/who-held-packet.md): `ferry who` named another tenant for a packet that a move had held

## Overload and floods

- [backlog-burst](bugs/backlog-burst.md): a frozen worker sent what had piled up in one burst, if its switch had been idle
- [backlog-delays-others](bugs/backlog-delays-others.md): one switch's backlog delays the packets of switches that had no fault
- [backlog-rate-quota](bugs/backlog-rate-quota.md): a tenant below its rate quota was refused after a stall, or after the quota was raised
- [borrowed-overload](bugs/borrowed-overload.md): a destination's own packets were shed for its source's overload
- [chance-flood](bugs/chance-flood.md): a link that just fitted its window was taken for a flood by chance
- [copies-for-busy-worker](bugs/copies-for-busy-worker.md): needless retransmits overflowed an overloaded worker's socket
- [crowded-rescale](bugs/crowded-rescale.md) (**open**): a rescale on a machine whose cores are full sheds packets
- [cut-multiplexer](bugs/cut-multiplexer.md) (**open**): links keep returning to a multiplexer that loses their datagrams
- [dead-handshakes](bugs/dead-handshakes.md): closed connections and abandoned handshakes filled a VIP's `max_flows`
- [dead-switch-quota](bugs/dead-switch-quota.md): beside a dead switch, a tenant or a VIP with a limit was refused nearly everything
- [early-hold](bugs/early-hold.md): a move hands on the queue of an overload that has just begun
- [false-demand](bugs/false-demand.md): a switch that lies about its queue makes a busy worker shed for all the others
- [far-spare](bugs/far-spare.md) (**open**): a scale fills a far spare though a near one is free
- [flood-delays](bugs/flood-delays.md) (**open**): beside a flood at one VIP, some requests of other tenants take over 50 ms
- [flood-harms-open-flows](bugs/flood-harms-open-flows.md): a flood at one VIP costs other tenants' open flows their packets
- [flood-keeps-out](bugs/flood-keeps-out.md) (**open**): in a SYN flood, another VIP's connections did not pass
- [forward-never-opens](bugs/forward-never-opens.md) (**open**): a UDP port that was forwarded just after a failover stayed closed while a client kept trying
- [half-full-first-cut](bugs/half-full-first-cut.md): light senders are shed once as a store passes half full
- [half-full-store](bugs/half-full-store.md): light senders were shed with heavy ones while a store was about half full
- [heavier-busy-tiers](bugs/heavier-busy-tiers.md) (**open**): four scenarios were made lighter after they had failed
- [heir-backlog](bugs/heir-backlog.md): what an heir is owed delays the flows that it already had
- [jammed-link](bugs/jammed-link.md) (**requirement**): one overflow of a queue between a switch and a worker jams that link for as long as traffic lasts
- [lapsed-over-limit](bugs/lapsed-over-limit.md): Beside a dead switch, a tenant or a VIP could have any number of flows
- [largest-datagram](bugs/largest-datagram.md) (**open**): the longest packets that IP allows are dropped
- [late-ack-splits-stall](bugs/late-ack-splits-stall.md): a dead worker's late acknowledgements had packets shed
- [late-word](bugs/late-word.md): a switch sheds by a word that is older than it knows
- [limit-after-death](bugs/limit-after-death.md) (**open**): after a death, a VIP refuses its returning clients at 70% of its limit
- [limit-creeps](bugs/limit-creeps.md): Every rescale let a full VIP go further past its `max_flows`
- [lingering-grace](bugs/lingering-grace.md): an overload soon after a long fault queued for too long
- [long-backlog](bugs/long-backlog.md): a backlog of over 4.8 s leaves faster than a network is asked to carry
- [long-packet](bugs/long-packet.md): one long packet stops its slot for good on a path with a shallow queue
- [many-switches](bugs/many-switches.md): an overload through many switches, or a steep one, delays packets by over 250 ms
- [merged-backlogs](bugs/merged-backlogs.md): backlogs that are merged are paced one after another
- [move-into-overload](bugs/move-into-overload.md): held packets take over 50 ms at a destination that the move overloads
- [moved-backlog](bugs/moved-backlog.md): a backlog that moves with its slots delays the destination's own flows
- [moved-overload](bugs/moved-overload.md): packets wait over 250 ms when an overload moves to another worker
- [overload-by-chance](bugs/overload-by-chance.md) (**open**): the seeds that overload workers pass by the luck of their timing
- [overloaded-hold](bugs/overloaded-hold.md): a hold that waits out its deadline in an overload delays packets by over 250 ms
- [overloaded-release](bugs/overloaded-release.md): an overloaded source released its slots though a sound next hop had not answered
- [overtaken-word](bugs/overtaken-word.md): a switch shed on an acknowledgement that later ones had overtaken
- [own-ports-count-as-shared](bugs/own-ports-count-as-shared.md): one tenant's own ports made the shared ones seem short
- [parked-heavy-sender](bugs/parked-heavy-sender.md): light senders are shed while a heavy sender's slot is parked
- [port-scan](bugs/port-scan.md) (**limit**): one tenant with 5,000 packets a second took every public port
- [rate-quota-leaks](bugs/rate-quota-leaks.md): A tenant opened half as many flows again as its rate quota
- [reordered-releases](bugs/reordered-releases.md): a source that had released many slots was sent nothing for 120 ms
- [rescale-sheds-light-senders](bugs/rescale-sheds-light-senders.md) (**open**): light senders lose a burst of packets as an overloaded worker begins to hand over
- [rescue-regression](bugs/rescue-regression.md): a scale out of an overload delayed packets for longer than it used to
- [rescue-tail](bugs/rescue-tail.md): shedding goes on after the overload is over
- [reused-link](bugs/reused-link.md): a redirect leaves a link that hangs at its first lost datagram
- [ring-spill](bugs/ring-spill.md): one stall leaves a busy worker on datagrams, and shedding for good
- [shared-core](bugs/shared-core.md): a worker that shares its core is never shed for, and its packets wait without bound
- [shared-destination](bugs/shared-destination.md): an overload that moves to a shared core delays packets by over 250 ms
- [shed-after-cut](bugs/shed-after-cut.md) (**open**): a switch sheds packets just after a partition has healed
- [shed-after-relief](bugs/shed-after-relief.md) (**open**): packets are shed just after a scale has relieved the workers
- [shed-after-rest](bugs/shed-after-rest.md): a packet was shed for an overload that had ended
- [shed-without-overload](bugs/shed-without-overload.md): a packet was shed for a worker that was not overloaded
- [shedding-swamps-switches](bugs/shedding-swamps-switches.md): an overloaded worker overloaded its switches
- [short-stalls](bugs/short-stalls.md): a few short stalls in a row shed packets that the worker could carry
- [slow-backlog](bugs/slow-backlog.md) (**open**): a backlog of over 4.8 s takes longer than 400 ms to leave
- [slow-link-unsaid](bugs/slow-link-unsaid.md): the status named no problem while an instance's packets took seconds
- [slow-search](bugs/slow-search.md) (**open**): after one loss, a switch is slow to find that a path is narrow, and packets wait for seconds
- [slow-switch-sheds](bugs/slow-switch-sheds.md): a slow switch shed packets though its worker was not overloaded
- [stale-overload](bugs/stale-overload.md): packets were shed on the word that a worker wrote before it froze
- [stale-pace](bugs/stale-pace.md): one slow round trip went on pacing a link, so that backlogs took seconds
- [stale-stretch](bugs/stale-stretch.md): a window stayed stretched after its path was short again
- [stale-weights](bugs/stale-weights.md): a switch sheds by counts that are out of date
- [stale-word](bugs/stale-word.md): a switch that wakes sheds by a word that has waited for it
- [stall-sheds](bugs/stall-sheds.md) (**open**): after a stall, packets are shed that the worker could carry
- [stalling-switch](bugs/stalling-switch.md): a switch that keeps stalling sheds next to nothing
- [stalls-break-bound](bugs/stalls-break-bound.md) (**open**): stalls that keep coming delay packets by over 250 ms
- [starved-answers](bugs/starved-answers.md): open flows were shed in a queue that new connections had flooded
- [starved-clients](bugs/starved-clients.md): the lightest senders lost every packet in an overload of backends' answers
- [starved-looks-idle](bugs/starved-looks-idle.md): the status and the autoscaler took starved workers for idle ones
- [stays-collapsed](bugs/stays-collapsed.md) (**open**): a short overload left a shared host at a fraction of its rate
- [store-memory](bugs/store-memory.md) (**open**): a small store takes more than twice its limit
- [surge-tail](bugs/surge-tail.md): the last packets of a steep overload were late in a large tier
- [syn-flood](bugs/syn-flood.md): 75,000 forged packets a second at one VIP stopped every new connection of the tier
- [tenants-shed-first](bugs/tenants-shed-first.md) (**open**): tenants are shed before a forged flood from outside
- [two-floods](bugs/two-floods.md) (**open**): a link keeps only one flood from delaying the other packets
- [uneven-shedding](bugs/uneven-shedding.md): a run reports that moving slots shed more than the others
- [unreported-overload](bugs/unreported-overload.md): the judge ends a killed worker's overload too soon
- [untraced-under-crowding](bugs/untraced-under-crowding.md) (**open**): failures on a crowded machine that nobody has traced
- [viewer-crowds-operator](bugs/viewer-crowds-operator.md): beside many viewers, a slow leader answers no command
- [viewer-stalls-leader](bugs/viewer-stalls-leader.md): a viewer's token keeps a dead instance from ever getting heirs
- [worn-out-server](bugs/worn-out-server.md) (**open**): one tenant can keep all the others from one server

## Ports, lookups and their quarantine

- [crowded-stream](bugs/crowded-stream.md): a flood makes a dead instance's streams reach other tenants
- [dear-refusal](bugs/dear-refusal.md): once the pool had grown, each refusal of a port cost eight times as much
- [dns-socket-remapped](bugs/dns-socket-remapped.md): a long-lived DNS or NTP socket gets a new port after a failover
- [endless-orphan](bugs/endless-orphan.md) (**open**): after a death, a UDP server that never stops sending is barred for ever
- [few-lookups-after-failover](bugs/few-lookups-after-failover.md) (**open**): a successor refuses lookups that its predecessor carried
- [heir-straggler](bugs/heir-straggler.md) (**open**): an heir drops a live connection's own late segment
- [late-answer-failover](bugs/late-answer-failover.md): After a failover, a late answer to a hairpinned lookup can reach another tenant
- [late-answer-new-vip](bugs/late-answer-new-vip.md): A late answer to a hairpinned lookup can reach another tenant through a new VIP
- [late-answer-same-id](bugs/late-answer-same-id.md): After a failover, a late answer could reach another tenant's lookup that had the same identifier
- [late-dns](bugs/late-dns.md): after a death, late DNS answers reach other tenants
- [late-orphan](bugs/late-orphan.md): an answer that waited in a switch bars its server for longer than a timeout
- [listener-remap](bugs/listener-remap.md): a UDP flow that only its server keeps busy is cut, and then remapped
- [lost-packet-no-stream](bugs/lost-packet-no-stream.md): one lost packet kept a flow to port 53 from ever becoming a stream
- [namesake-backends](bugs/namesake-backends.md): Lookups at two tenants' DNS VIPs were refused because their backends had one address
- [not-dns](bugs/not-dns.md): any UDP at port 53 or 123 was taken for DNS or NTP
- [ntp-modes](bugs/ntp-modes.md): NTP's interleaved answers were dropped at a VIP, and its peers lost their mappings
- [port-53-remapped](bugs/port-53-remapped.md): a successor remapped other UDP at ports 53 and 123 in silence
- [quota-after-move](bugs/quota-after-move.md): each move gave a tenant its quota of ports afresh
- [real-dns-after-failover](bugs/real-dns-after-failover.md): After a failover, some real DNS and NTP is refused for as long as other UDP
- [refused-too-long](bugs/refused-too-long.md) (**open**): some simulated runs refuse new flows for longer than the quarantine
- [second-answer](bugs/second-answer.md): a very late second answer to a query could reach another client
- [shared-refusal-notes](bugs/shared-refusal-notes.md): one flood could use up a successor's notes of whom it has refused
- [stalled-stream](bugs/stalled-stream.md): after a switch has stalled, a server's stream reaches another tenant
- [stray-after-move](bugs/stray-after-move.md): Long after a failover, a stray that followed a move barred its server
- [stream-after-query](bugs/stream-after-query.md): a server that streamed after a lookup had ended reached the port's next tenant
- [trace-port-53](bugs/trace-port-53.md): `ferry trace` denied an open flow at port 53 or 123
- [two-dns-vips](bugs/two-dns-vips.md): Tenants' lookups at a DNS VIP are refused if another VIP shares its backend
- [udp-after-death](bugs/udp-after-death.md) (**limit**): after a death, a tier with room refuses new UDP
- [unexplained-mappings](bugs/unexplained-mappings.md) (**open**): two checks saw mappings that they could not account for
- [unwatched-edge](bugs/unwatched-edge.md) (**open**): a virtual link that has none of the switch's addresses is not watched

## Sizing and the planner

- [above-max](bugs/above-max.md): an operator's scale above `--max` stands for eleven minutes
- [announced-wider](bugs/announced-wider.md): a wider route that is only announced admits a range's old holder
- [auto-unheard](bugs/auto-unheard.md): the autoscaler goes by the old load of an instance that it does not hear
- [auto-yield](bugs/auto-yield.md): restarts keep the autoscaler yielding to an old command
- [blind-fill](bugs/blind-fill.md): a new instance that reached no switch could be filled in its first second
- [blocked-spare](bugs/blocked-spare.md): a spare that no move reaches keeps another instance from exiting
- [carved-exception](bugs/carved-exception.md): a file's tenants were applied against the old routes
- [complete-but-uneven](bugs/complete-but-uneven.md): a scale was called complete with an instance nearly empty, after a switch had stalled
- [complete-with-dead-instance](bugs/complete-with-dead-instance.md): a scale was called complete though one of its instances had died
- [drained-heir](bugs/drained-heir.md): a drained instance inherits while another spare stands by
- [false-fill](bugs/false-fill.md): `ferry fill N` says `complete` when N has no slot
- [false-ready](bugs/false-ready.md): a follower says that it is ready while the log is dead and nobody leads
- [firewall-stops-autoscaler](bugs/firewall-stops-autoscaler.md) (**open**): one tenant's firewall can keep the whole tier from growing
- [flood-grows-tier](bugs/flood-grows-tier.md) (**open**): a flood makes the autoscaler grow the tier to its limit
- [heavy-slot-first](bugs/heavy-slot-first.md): a plan overloads a worker on the way to an even end
- [hop-blocks-growth](bugs/hop-blocks-growth.md): a spare is not filled though its flows would use another next hop
- [hopping-slots](bugs/hopping-slots.md): a switch became unready while the slots kept changing workers
- [id-clash](bugs/id-clash.md): two processes shared an instance, or one left workers behind
- [idle-cost](bugs/idle-cost.md): a worker that was 2% busy said 741%, and a drain was refused
- [ignored-filled](bugs/ignored-filled.md): a next hop's outage hides that it ignores a spare
- [ignored-heir](bugs/ignored-heir.md): a cut-off spare inherits before a healthy drained instance
- [ignored-in-outage](bugs/ignored-in-outage.md) (**open**): a spare that a next hop ignores can be filled during that next hop's outage
- [interim-admits-old-holder](bugs/interim-admits-old-holder.md): a tenant's interim route let a removed tenant's hosts in
- [interim-peer](bugs/interim-peer.md): a next hop that is admitted during a change lets a range's old holder in
- [lapsed-drain](bugs/lapsed-drain.md): a drain that did not fit was admitted beside a dead switch
- [late-join](bugs/late-join.md): a late request to join listed a switch again that had left
- [merged-vip-gap](bugs/merged-vip-gap.md): merging two VIPs closed one of them while the change waited
- [most-slots-busy](bugs/most-slots-busy.md) (**open**): a tier with the most slots that are allowed is busy at rest
- [named-side](bugs/named-side.md): an instance that has lost every named tenant's host keeps its slots
- [narrowed-vip-ends-udp](bugs/narrowed-vip-ends-udp.md): splitting a VIP ended the UDP flows of a new backend for TCP
- [overtaken-report](bugs/overtaken-report.md): a late report makes a worker with no lease pass for a successor
- [parts-hide-tenant](bugs/parts-hide-tenant.md): a change to one route ended the flows of a named tenant that had no part in it
- [second-protocol-unannounced](bugs/second-protocol-unannounced.md): a backend took a second protocol before the switches steered it
- [short-operation](bugs/short-operation.md): a drain, a fill or a roll ends well with too few instances serving
- [short-sample](bugs/short-sample.md): whether a shrink would overload the tier is judged on a tenth of a second
- [shrink-meets-death](bugs/shrink-meets-death.md): the runner calls a shrink uneven when the hot slot's owner dies during it
- [stale-leave](bugs/stale-leave.md): a leader lets a worker go on an old word, and moved packets wait half a second
- [stalled-scale-uneven](bugs/stalled-scale-uneven.md): a scale can be called complete though a long stall has left it uneven
- [unchecked-fill](bugs/unchecked-fill.md): a restarted instance is filled before it has reported that a next hop ignores it
- [unheard-destination](bugs/unheard-destination.md): an instance that the leader does not hear is given slots
- [unheard-source](bugs/unheard-source.md) (**open**): growth does not relieve an instance that is not heard

## Switches that come and go

- [clean-exit-backed-off](bugs/clean-exit-backed-off.md) (**open**): an instance that left on SIGTERM is said to have failed
- [clean-stop-forgets](bugs/clean-stop-forgets.md): after a clean stop, a restore gave a range back to its former holder
- [cordon](bugs/cordon.md): a cordoned instance is filled when another has SIGTERM, or dies
- [cut-switch-holds-exit](bugs/cut-switch-holds-exit.md) (**open**): a switch that the leader does not hear keeps an empty instance running
- [dead-switch-newcomer](bugs/dead-switch-newcomer.md) (**open**): an instance that starts beside a dead switch waits the router's hold time again
- [foreign-switch-drops](bugs/foreign-switch-drops.md) (**open**): a switch of a lost log dropped a packet as it left
- [forgotten-too-soon](bugs/forgotten-too-soon.md): flows that lost their packets at a switch ended when it was forgotten, or their slots moved
- [full-socket](bugs/full-socket.md): flows behind a frozen switch were remapped once its socket was full
- [last-voters](bugs/last-voters.md) (**limit**): stopping most switches while no coordinator leads stops all traffic
- [late-exit](bugs/late-exit.md): a switch that cannot finish resigning exits later than its drain timeout and five leases
- [leaderless-path](bugs/leaderless-path.md): with no leader, a switch with a broken path stays ready
- [leaderless-switch](bugs/leaderless-switch.md): a switch that restarts while there is no leader passes nothing
- [lost-at-dead-switch](bugs/lost-at-dead-switch.md): flows whose packets went to a dead switch ended as soon as it was back
- [lost-release](bugs/lost-release.md) (**open**): a released slot waits for the log if its destination cannot hear the source
- [partition-remap](bugs/partition-remap.md): a worker gave up on a switch that stayed ready across a partition
- [read-only-state-dir](bugs/read-only-state-dir.md): a switch did not start on a read-only disk
- [replaced-recovery](bugs/replaced-recovery.md) (**open**): a switch recovers a life that the log has already replaced
- [slow-router-remap](bugs/slow-router-remap.md) (**requirement**): behind a router that breaks its setting, a dead owner's flow can be remapped
- [stale-join](bugs/stale-join.md): a switch that joins by a late table keeps packets for a worker that has left
- [table-never-rewritten](bugs/table-never-rewritten.md): a switch whose disk was full once has no saved table until the next change
- [unerased-table](bugs/unerased-table.md): a switch that cannot erase its table does not join

## Tenants

- [arp-stalls-switch](bugs/arp-stalls-switch.md): one tenant's ARP requests delay every other tenant's packets
- [folded-for-good](bugs/folded-for-good.md) (**open**): Nothing is folded or unfolded once it is there
- [forced-route-takeover](bugs/forced-route-takeover.md): a named tenant's flows were not ended when a route in `edge.routes` took its hosts
- [forged-too-big](bugs/forged-too-big.md) (**open**): one tenant can lower a server's path MTU for all who share its public address
- [fullest-own-address](bugs/fullest-own-address.md): the fullest slot's figure is too low for a tenant with addresses of its own
- [misleading-page](bugs/misleading-page.md): the page and the status showed figures that were old, low or misleading
- [neighbour-unpairs](bugs/neighbour-unpairs.md): hosts changed their public address when other addresses came or went
- [one-tenant-wears-out-server](bugs/one-tenant-wears-out-server.md): one tenant could keep all others from a server
- [quota-ratchet](bugs/quota-ratchet.md): each rescale let a tenant at its quota take more ports
- [stalled-packets-change-tenant](bugs/stalled-packets-change-tenant.md): a packet that has waited is taken for the next tenant's
- [status-misses-absence](bugs/status-misses-absence.md): the status overlooked what was not there
- [tenant-arp](bugs/tenant-arp.md): a named tenant's Linux host cannot find its gateway
- [uncounted-refusals](bugs/uncounted-refusals.md): a tenant's count of refusals was false
- [unpaired-early](bugs/unpaired-early.md) (**open**): a host gets another address while its own has ports left
- [vip-same-network](bugs/vip-same-network.md): a removed VIP's waiting packets reached its successor in the same network

## The NAT log

- [billed-before-logged](bugs/billed-before-logged.md): a tenant was billed for packets that waited for the NAT log and never left
- [frozen-unlogged](bugs/frozen-unlogged.md): queries left after a freeze with their flows over, and the answers went to other clients
- [killed-flow-late](bugs/killed-flow-late.md): `ferry who` was certain of a port while a killed flow's packets could still leave from it
- [lost-found](bugs/lost-found.md): one unreadable folder stops `ferry prune` and `ferry who`
- [missing-in-upgrade](bugs/missing-in-upgrade.md) (**requirement**): an upgraded instance refuses new flows while its NAT log's disk stalls
- [nat-log-outage](bugs/nat-log-outage.md): a power cut or a very long stall loses NAT log lines
- [nat-log-sync](bugs/nat-log-sync.md): the NAT log repeats a failed sync as if that saved the data
- [no-hourly-line](bugs/no-hourly-line.md): flows got no hourly line if their instances restarted more often than that
- [prune-after-jump](bugs/prune-after-jump.md): a clock that jumped ahead deleted the NAT log
- [sigterm-full-disk](bugs/sigterm-full-disk.md): an instance that exits drops its unwritten NAT log in silence
- [stale-nat-log](bugs/stale-nat-log.md): a NAT log never left a file whose descriptor had gone bad
- [stall-never-ends](bugs/stall-never-ends.md): a NAT log on a slow disk never came back from a stall
- [stranded-spool](bugs/stranded-spool.md): a killed instance's last NAT log lines stay in memory
- [tenant-fills-nat-log](bugs/tenant-fills-nat-log.md) (**open**): one host can fill the NAT log's disk, and so get everybody refused
- [unlinked-log](bugs/unlinked-log.md): a worker goes on writing to a NAT log that has been deleted
- [who-after-ended-flow](bugs/who-after-ended-flow.md): after the tier has ended one flow, `ferry who` is certain and wrong about other ports
- [who-before-step](bugs/who-before-step.md): `ferry who` believed a clock that its own log showed to have been wrong
- [who-clock](bugs/who-clock.md): after a step of the clock, `ferry who` is certain and wrong
- [who-clone](bugs/who-clone.md): a second tier's logs make `ferry who` say that nobody had a live flow's port
- [who-damaged](bugs/who-damaged.md): `ferry who` trusts a damaged file
- [who-forward-cut](bugs/who-forward-cut.md): `ferry who` says that nobody had a forward which carried connections
- [who-forward-never-ends](bugs/who-forward-never-ends.md): `ferry who` names a forward that a restore has ended
- [who-forward](bugs/who-forward.md): `ferry who` and `ferry flow` say that nobody has a forwarded port
- [who-neighbour](bugs/who-neighbour.md): another tier's restore makes `ferry who` say that nobody had a live flow's port
- [who-nobody-yet-sent](bugs/who-nobody-yet-sent.md): a packet left from a port that the NAT log called free
- [who-old-forward](bugs/who-old-forward.md): after an upgrade, `ferry who` says that nobody had an older forward
- [who-old-tiers](bugs/who-old-tiers.md): old NAT logs of two tiers in one folder can mislead `ferry who`
- [who-pruned](bugs/who-pruned.md): once a long flow's opening is pruned, `ferry who` cannot name it, and may be falsely certain
- [who-refounded](bugs/who-refounded.md): `ferry who` is certain and wrong on the logs of a tier that was founded again
- [who-short-dead-file](bugs/who-short-dead-file.md): `ferry who` took a short copy of a dead instance's file for the whole
- [who-short-gzip](bugs/who-short-gzip.md): one compressed file that is cut short keeps `ferry who` from answering
- [who-two-tiers](bugs/who-two-tiers.md): `ferry who` mixes up the logs of two tiers
- [who-unnamed-port](bugs/who-unnamed-port.md): another tier's logs make `ferry who` say that nobody had a port whose own file is missing

## The age of packets

- [changed-rate](bugs/changed-rate.md): a clock that changes its rate unseen makes a very late answer look prompt
- [doubtful-after-outage](bugs/doubtful-after-outage.md): prompt answers were refused after all instances had stood still
- [drifting-ages](bugs/drifting-ages.md) (**limit**): after a long wait and a move, an answer is judged by the wrong clock
- [early-packet](bugs/early-packet.md): a switch takes a packet from before it joined, and its flow is remapped
- [faster-owner](bugs/faster-owner.md): a UDP flow that moves to a slower clock while its packet waits is remapped
- [forgotten-resignation](bugs/forgotten-resignation.md) (**open**): a recovered switch vouches that no other has joined, though it had resigned
- [full-rate](bugs/full-rate.md) (**open**): Harborline's evening does not pass every time
- [kept-udp](bugs/kept-udp.md): one dead switch stopped new DNS within minutes
- [late-reply](bugs/late-reply.md): a reply that came in time is refused after waiting four leases
- [late-spare](bugs/late-spare.md): a new worker took a dead switch's silence to be shorter than it was
- [late-switch-remap](bugs/late-switch-remap.md): behind a switch that is late to hear of an heir, a dead owner's UDP is remapped
- [long-quarantine](bugs/long-quarantine.md) (**open**): one slow reading of a switch's clock made an heir refuse new UDP for too long
- [long-wait-remap](bugs/long-wait-remap.md): a UDP flow whose packets wait through a long fault comes back on another port
- [outlived-switch](bugs/outlived-switch.md): a packet that outlives its switch opens its ended flow afresh
- [pause-behind-slow-link](bugs/pause-behind-slow-link.md): a worker misses its own pause when its switches' answers are slow
- [short-guards](bugs/short-guards.md): after a failover and a second event, a paused stream was guarded for one timeout and not two
- [silent-switch](bugs/silent-switch.md): the tier has to guess what a silent switch has been sent
- [slow-link-doubt](bugs/slow-link-doubt.md): behind a slow link, ever more replies were refused as doubtful
- [stall-keeps-lookups](bugs/stall-keeps-lookups.md): the wait for the router was a long loss, so no lookup gave way in it
- [udp-refused-with-no-leader](bugs/udp-refused-with-no-leader.md) (**open**): beside a dead switch and a dead instance, a tier with no leader refuses new UDP
- [unknown-switch](bugs/unknown-switch.md): one partition ends a flow whose packet arrived in time

## The edge

- [big-tcp](bugs/big-tcp.md): packets of over 64 KiB were dropped
- [bird-reload](bugs/bird-reload.md): reloading BIRD withdrew a ready switch's route
- [clock-set-back](bugs/clock-set-back.md): a wall clock that was set back made the packets in a switch's socket seem younger
- [clock-swaps-forms](bugs/clock-swaps-forms.md) (**open**): the edge's two sockets are merged by the wall clock
- [dead-switch](bugs/dead-switch.md) (**open**): the packets that a switch has accepted die with it
- [equal-sums](bugs/equal-sums.md) (**limit**): a wrong join whose checksum fits passes
- [fast-open](bugs/fast-open.md): a SYN with much data was cut in two
- [finished-capture](bugs/finished-capture.md) (**open**): a copy of an unfinished packet is finished like a tunnel's
- [forged-source](bugs/forged-source.md): a tenant's peer could use any source address
- [fragment-size](bugs/fragment-size.md): fragments left larger than they came
- [long-overload](bugs/long-overload.md): several seconds of overload delay packets by most of a minute
- [long-tunnel-headers](bugs/long-tunnel-headers.md): a host's own Geneve with long options left with unfinished checksums
- [nested-overlay](bugs/nested-overlay.md): a tenant's own overlay carried no TCP
- [no-checksum](bugs/no-checksum.md) (**open**): fragments with no checksum are dropped though no other tenant could be meant
- [order-across-switches](bugs/order-across-switches.md) (**limit**): a flow's packets keep their order for each switch, and not across switches
- [rebuilt-frame](bugs/rebuilt-frame.md): a removed tenant passed for its neighbour once the switch had rebuilt its frame
- [runbook-firewall](bugs/runbook-firewall.md): the runbook's firewall gave a false status, and blocked backups
- [scattered-fragments](bugs/scattered-fragments.md): a leftover fragment could be joined to another tenant's datagram a second later
- [second-address](bugs/second-address.md): a dual-stack peer's IPv6 address is not bound to its hosts
- [server-fragments-mix](bugs/server-fragments-mix.md): A switch could join an outside server's fragments for two tenants
- [small-mss](bugs/small-mss.md) (**open**): segments are larger than their receiver's MSS
- [smuggled-vni](bugs/smuggled-vni.md): a tenant could send as another, and read another's packets
- [synproxy-check](bugs/synproxy-check.md): a backend behind a SYN proxy failed every HTTP check
- [two-routers-fragments](bugs/two-routers-fragments.md): fragments that come by two outside routers are never joined
- [unchecked-joins](bugs/unchecked-joins.md): three kinds of joined packet were never checked, and could carry another tenant's bytes
- [urgent-data](bugs/urgent-data.md): cutting a segment changed a stream that had urgent data
- [vxlan-past-its-rate](bugs/vxlan-past-its-rate.md) (**open**): `eighth-vxlan` no longer passes
- [xdp-shared-filter](bugs/xdp-shared-filter.md): AF_XDP bypassed filters that it should have given way to
- [xdp-unseen-bpf](bugs/xdp-unseen-bpf.md) (**open**): a switch finds BPF programs only when it starts

## The log and its witnesses

- [backup-at-quota](bugs/backup-at-quota.md): no backup could be taken of a full etcd
- [bulk-change](bugs/bulk-change.md) (**open**): a change to all tenants deposes the leader that is asked
- [cloned-disk](bugs/cloned-disk.md): a member on a copy of another's disk took that member's id
- [damaged-disk](bugs/damaged-disk.md): one wrong bit on one disk of the log is copied over the two good ones, and into backups
- [disk-from-before-restore](bugs/disk-from-before-restore.md): one disk of an earlier log overwrote both good ones
- [emptied-owner](bugs/emptied-owner.md): another tier could take the prefix of an emptied etcd
- [empty-database](bugs/empty-database.md): a database with no bytes kept its member out for good
- [etcd-36-with-users](bugs/etcd-36-with-users.md): no coordinator led on etcd 3.6.4 with users
- [fenced-serves-again](bugs/fenced-serves-again.md) (**open**): a fenced instance serves again after every record of its fence is put back
- [forgotten-switch](bugs/forgotten-switch.md): a switch that was forgotten comes back, says that it is ready, and loses packets
- [large-snapshot](bugs/large-snapshot.md): nothing could be logged once a snapshot outgrew etcd's request limit
- [late-renewal](bugs/late-renewal.md): with no leader and a dead rack, one switch's restart stops all traffic
- [leased-unseen](bugs/leased-unseen.md): recovered switches stay unready though a leader has revived the owners
- [log-backoff](bugs/log-backoff.md): after a partition, the log stays down for as long again
- [log-member-status](bugs/log-member-status.md): a member's status hid why it waited
- [log-metrics-port](bugs/log-metrics-port.md): a host with no keys makes a member of the log take any amount of memory
- [looped-database](bugs/looped-database.md): one wrong bit hung the inspection of a disk
- [move-after-power-cut](bugs/move-after-power-cut.md): a member cannot be given a new address, as documented, after a power cut
- [no-revival](bugs/no-revival.md) (**open**): with no leader and a dead switch, a restarted switch revives no lease
- [old-copy](bugs/old-copy.md): a switch takes the same incarnation twice, and its packets vanish
- [old-disk-not-repaired](bugs/old-disk-not-repaired.md) (**open**): on an operator's etcd, one old disk can leave the tier with no leader
- [oversize-change](bugs/oversize-change.md): one large change left the tier with no leader
- [own-etcd-rewind](bugs/own-etcd-rewind.md): an unmodified etcd votes on an old disk
- [parts-look-damaged](bugs/parts-look-damaged.md): a large tier's log did not come back after a power cut
- [quorum-after-full-disks](bugs/quorum-after-full-disks.md): the log is slow to return after all its disks were full
- [read-only-disk](bugs/read-only-disk.md): after a power loss, one read-only disk keeps the log down, though two disks are good
- [reboot-deadlock](bugs/reboot-deadlock.md): rebooting one host at a time can stop all traffic
- [recovered-old-build](bugs/recovered-old-build.md): an upgrade is finalized over a switch that runs the old build
- [refused-backup-writes](bugs/refused-backup-writes.md): a refused backup stopped compaction
- [replaced-member-votes](bugs/replaced-member-votes.md): a replaced log member still voted
- [restore-unconfirmed](bugs/restore-unconfirmed.md): one old disk could undo a restore that had succeeded
- [rewound-hosts](bugs/rewound-hosts.md): switches that start from snapshots give a slot two owners
- [rewound-log](bugs/rewound-log.md): a log whose disks were all put back gives a slot two owners
- [slow-log-read](bugs/slow-log-read.md): a large log was never read over a slow link
- [snapshot-deposes](bugs/snapshot-deposes.md): a large snapshot on slow links takes the log down, and it stays down
- [stuck-member-green](bugs/stuck-member-green.md): a member of the log whose disk hangs was shown as healthy
- [unwritable-witnesses](bugs/unwritable-witnesses.md): the tier said that it could fail over while most witnesses could not write
- [vip-edits-grow-log](bugs/vip-edits-grow-log.md): with very many backends, each edit of a VIP grows the log's members by megabytes
- [witness-gaps](bugs/witness-gaps.md): a log that is put back with its witnesses is led behind a partition
- [witness-majority](bugs/witness-majority.md) (**open**): a few dead switches of a large tier can stop every failover

## The test rigs

- [false-alarms](bugs/false-alarms.md) (**open**): faults of the checkers themselves
- [format-upgrade](bugs/format-upgrade.md): no upgrade from one format to the next keeps connections
- [lenient-checks](bugs/lenient-checks.md) (**open**): checks that can let a broken promise pass
- [lenient-judge](bugs/lenient-judge.md): the runner called a run with two owners invalid, and excused losses that no fault explains
- [lost-at-vip](bugs/lost-at-vip.md) (**open**): audits count a few UDP packets of a VIP's flows as lost, which were refused late
- [matrix-sample](bugs/matrix-sample.md) (**open**): the sample of the fault matrix fails on a busy machine
- [unlisted-queue](bugs/unlisted-queue.md): the judge reports as lost a queue that died with its owner
- [unnamed-on-hosts](bugs/unnamed-on-hosts.md): on many hosts, most switches never told the runner what they had shed

## Other

- [brief-unplugging](bugs/brief-unplugging.md): a switch that stays ready through a brief loss of its link counted as a route throughout
- [checked-by-later-format](bugs/checked-by-later-format.md): during an upgrade a change was checked by the rules of the next format
- [confirmation-forgotten](bugs/confirmation-forgotten.md): a confirmation was answered, and then lost with its leader
- [covered-port](bugs/covered-port.md): one VIP's churn of backends barred UDP at unrelated VIPs after every failover
- [crash-loses-counts](bugs/crash-loses-counts.md) (**open**): a node's last counts die with it
- [cut-store](bugs/cut-store.md) (**open**): a cut-off instance's backlog delays the sound instances' flows
- [deadline-offset](bugs/deadline-offset.md): a drain's deadline loses its offset from UTC
- [deaf-roll-call](bugs/deaf-roll-call.md): coordinators depose each other for as long as a roll call holds up a fence
- [death-stalls-switches](bugs/death-stalls-switches.md) (**open**): an instance's death stopped every switch
- [deposed-leaders](bugs/deposed-leaders.md) (**open**): a large tier's leader is deposed with no fault
- [evening-less-steady](bugs/evening-less-steady.md) (**open**): the main job has become less steady
- [forget-ends-quarantine](bugs/forget-ends-quarantine.md): to forget a dead switch let a dead owner's flows be remapped
- [forgotten-by-all](bugs/forgotten-by-all.md): only running nodes remembered that a switch had gone
- [former-backends-freeze](bugs/former-backends-freeze.md): one change of backends froze every node for seconds
- [former-backends-overflowed](bugs/former-backends-overflowed.md) (**open**): a tier that lost count of its former backends never trusts a backend again
- [frozen-leaver](bugs/frozen-leaver.md): a switch that stood still after its SIGTERM dropped packets that had come in time
- [frozen-scheduler](bugs/frozen-scheduler.md): threads stayed pinned while their scheduler was frozen or exiting
- [heap-lock](bugs/heap-lock.md): the allocator could have waited for its own lock
- [lapsed-lease](bugs/lapsed-lease.md) (**open**): an instance stood still two seconds after most switches were killed
- [many-forwards-removed](bugs/many-forwards-removed.md): once 2,049 forwards had been removed, every failover barred UDP at every VIP
- [new-cli](bugs/new-cli.md): during an upgrade, the new `ferry` could not change several backends
- [old-snapshots](bugs/old-snapshots.md): an old copy of the log had an old count of deaths
- [put-back-at-once](bugs/put-back-at-once.md): copies revive a fenced owner within its successor's last lease
- [rack-collapse](bugs/rack-collapse.md) (**open**): with no scheduler, a failover leaves a standing overload
- [restore-drops-bill](bugs/restore-drops-bill.md): a restore or a fence threw away what the nodes had counted
- [restored-slow-router](bugs/restored-slow-router.md): a restored tier's switches counted as its first routes
- [rig-restarts-early](bugs/rig-restarts-early.md): the promises' rig started a node again while the old process still had its port
- [shed-on-a-stale-word](bugs/shed-on-a-stale-word.md): a switch shed packets on a dead worker's late acknowledgement
- [slow-take-up](bugs/slow-take-up.md): the router was taken to have a route before it must have had one
- [stale-pin](bugs/stale-pin.md): a thread could undo the placement of a scheduler that had just woken
- [status-calls-live-dead](bugs/status-calls-live-dead.md): after a power cut the status called running nodes dead
- [stopped-switch-routed](bugs/stopped-switch-routed.md): flows ended if the router kept sending to a switch that had stopped
- [stretched-round](bugs/stretched-round.md): A round of requests for leases is stretched when switches join
- [unpaged-refusals](bugs/unpaged-refusals.md): nobody was paged while all new connections were refused
- [unplugged-switch](bugs/unplugged-switch.md): a switch whose host had lost its link came back, and said that it had dropped nothing
- [unplugged-with-its-switches](bugs/unplugged-with-its-switches.md): a switch's answers show nothing if they never leave the host
- [vip-inherits-bill](bugs/vip-inherits-bill.md): a new VIP had a removed one's totals
- [woken-lost-log](bugs/woken-lost-log.md): a restored tier gave out the ports of an owner that was only paused

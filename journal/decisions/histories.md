# A lost log, and what comes after it

## The problem

Traffic outlives the log, because the switches renew the leases. So when all three disks are lost, the tier goes on, and
whatever is written to the empty log next has to reckon with it. Two things did not.

- **A coordinator that found the log empty founded a tier.** The units start coordinators at boot, so that took no command. The old
  nodes ignored the new table and served on, restarted ones joined the new tier, and after a `scale` both handed out the same ports.
- **A restore [skipped numbers](leaving.md)**, 2²⁴ and 32 for each second of the backup's age, so that running nodes would take its table
  for a later one. A second restore of that backup skipped only 32 a second more than the first. A log that had been busier than that was
  ahead of its successor: its nodes ignored the table, and their higher version even counted as having the fences.

## Telling histories apart

Only the last was built.

- *Skip more.* Any number is a guess at a rate, and 32 bits allowed about 250 restores as it was.
- *Count restores.* Two restores of one backup get the same count, which is the very case.
- *Order histories by the wall clock.* Then a host with a wrong clock makes a history that nobody follows, or one that nothing can follow.
- **A random identity for each founding and restore**, in every message and every key of the seal. PostgreSQL's system identifier and timeline are
  the same two parts. Numbers may now come again, so the skip, the backup's age and the cases for a restore in the expiry are gone.

Random numbers have no order, and a node must know which of two histories to leave. We first meant to keep a list of superseded histories in
the table. Then we saw that the rule for leases already gives the order: a leader that has heard a node, and then written to its log, has
a log that outlasted that node's. A lost log cannot write, so it can never send a later history's nodes away. That needs no state at all.

## Old nodes that are not heard

The old restore waited until enough of the backup's switches had its fences. That was sound only while the switches were fixed. Now that
[they come and go](voters.md), the lost log may have replaced every one, and no count of the backup's says anything.

- *Wait for a majority of each set that anyone names.* It ties this code to joint consensus, for an event that an operator attends anyway.
- *Always ask for the operator's word*, as `init` does. A restore would then need every node stopped, though nearly always it can find them all itself.
- **Wait for every switch that the backup, any surviving node or the operator names.** A dead one has to be forgotten by hand, and the status says which.

What is left cannot be closed from inside. Let switches be added after the backup, let those and some workers be cut off from every
coordinator, and let every other node that knew of them restart. That is the same, to the coordinators, as a tier in which nothing was added.
`--added-switches` is for that, and the runbook asks for a backup after each change of switches.

A switch counts once it has *spoken* from a life in the new history. The first plan was to count it once the log listed it. But it may have asked the
lost log too, whose table is still on its way, and it would begin its life there. The model finds that in 11 steps.

## Whether a tier is the first

With nobody heard, a lost tier whose nodes are cut off looks just like none. So `init` cannot know, and we looked for the least that it can ask.

- *Always start as an heir.* Then `ferry up` refuses UDP for two minutes, and it does nothing about old nodes that still run.
- *A mark that `ferry keys` leaves, and the first `init` takes.* It needs no flag. But a copy of the keys from before still has it, and so do new keys for old addresses.
- **The operator says which, and `--new` is checked against all that is known.** It is refused if the leader has known a tier or hears one, or if the keys'
  folder has a note from an earlier `init`. That note is for the script that says `--new` each time it runs. And if an old node is heard
  after all, before the slots are dealt out, the tier becomes an heir then.

When the operator says that the old tier has stopped and its nodes are still heard, we found the tier and hold its slots, and do not refuse. A
refusal would also strike a script that stops the nodes and founds at once, since they count as heard for a lease. Nodes of another *tier* are never
sent away, though that would be as easy: the founding may be the mistake, and until they stop, their flows live.

A founding is two writes, an election and then the records. With one, a copy whose answer was lost would expect an empty store, and could
found the same identity again on the next empty log. `ferry restore` claims the head first for the same reason. That was only reasoned about.

## What was run

**Real processes**, a tier from `ferry up` with 1,024 slots, and two instances and a switch restarted after the loss. The figure is the sum of the slots that
leased workers say they serve. One run of each.

| | at `b04e135` | now |
| --- | --- | --- |
| all disks wiped, the coordinators restarted, `ferry scale 2` | 2,048, and `ferry audit` exits 0 | 1,024; `scale`, `status` and `audit` exit 2 and name the five old nodes |
| one backup restored, 500 scales in 42 s, and restored again | 2,048, and `ferry audit` exits 0 | 1,024, all in the new history |

**The model** has four histories and two switches, in 350,672 states. With `FoundWhenEmpty` it has two owners in 10 steps. With `SkipNumbers` it takes 15, and
they are the defect as it was found: restore, outrun, restore.

**The simulator** gives 8% of its seeds a second act, in which the log is lost several times among the usual faults, with some nodes cut off and others
restarted. The operator restores the same backup or another, or founds a new tier, and does only what their word says. A restore with a shared identity breaks *one owner* there, and a
false `--new` breaks *stable*. Of 48,000 fresh seeds at `645ca1d`, four failed. Two did so before any log was lost, one waited for a quorum by a rule that was being mended
anyway, and the fourth is below. Of 40,000 more, with that mended, one failed, by an error of the checker's.

Each of the 19 rules in `tools/mutants/histories.toml` fails a test when it is taken out. One survived at first, since no leader sends a foreign node a lease or
a table; it now has a test that hands a worker one.

## Wrong guesses

- The simulator first asked for its tier by a request every 10 ms. That shifted every seed's dice, and three races that had nothing to do with
  founding failed: each leans on an order that its seed happens to give. The request now waits for whoever is elected, and is answered by the
  write that founds, so every old seed replays as it did. For the same reason, and because a lost log excuses nearly any loss, the lost logs are a
  second act, after the first has been judged.
- The checker blamed the tier for a packet that was never answered, twice. Both times a restored configuration lacked something that the old flow had, once
  its address and once its route. That is the documented price of an old backup, so the simulated operator now backs up after adding either.
- It held a worker of the lost history to the restored configuration's `timeouts.udp`.
- It once put a packet in the wrong history, because it learned of a switch's new life a turn after the switch did.
- A switch that had joined the new history, died and was forgotten was then awaited again, as one of the old, and had to be forgotten twice. A fresh seed found that.
  The race written for it then showed that a late foreign node could name it a third time. The log now remembers which have stopped.
- `ferry who` matched the two ends of a move by epoch. With epochs that come again it could have bridged a gap between two histories, and been sure of what it did not know.

## Addresses that were added since the backup

A restore forgot them, so no heir saw their streams, and once the operator had added them again, 603 of 2,000 old streams reached other tenants. Surviving nodes now name their pool, and what the backup
lacks joins it as retired (bb1ea3d). None did in two runs after that. Retired, because nobody knows which survivor's configuration is the latest. We did not try a quarantine for every new address,
which would need no survivor but would delay each ordinary addition by two minutes.

## Not done

- A log whose disks are all *rewound* keeps its identity. Coordinators now refuse to lead one that is behind a node that they hear, which they do within the
  700 ms that they wait anyway. With no such node in reach it is still not detected. Beginning a new history by itself would end every connection with no command.
- Two logs of one tier that are both alive, under the same coordinators' addresses, would send each other's nodes away in turn.
- Only the leader's hearing holds the slots back. A node that reaches a follower alone is named in that follower's log and alert.
- Each restore of one backup prefers the same eighth of the ports for its new flows, as the one before it did.

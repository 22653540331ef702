# The published move protocols, and why ours differs

Moving live state is an old problem, and nearly every part of Ferry's move is borrowed. This says from whom, and where we
went another way. The comparisons are reasoned: none of these systems was run, and none of their figures is set against ours.

How well each account could be checked varies, so each says. *Checked* names what was read while writing this. *From
memory* means that the text could not be had, and the account should be confirmed before anyone leans on it.

Ferry asks four things at once: no packet lost, doubled or reordered; 200 switches that update out of step; any party may
crash mid-move; and a pause of 50 ms at most, whatever the log does. Each system below was built for a different list.

## Moving middlebox state

**Split/Merge** (Rajagopalan et al., NSDI 2013) has a middlebox mark which of its state belongs to one flow. That state can
then be split over replicas and merged again, while the network steers each flow to the right one. *Checked: the abstract.*
From memory, a flow's packets wait at the controller while it moves, and OpenNF later showed that this can lose or reorder
those in flight. We take the split by flow and go further: a slot has its own ports, so there is no shared state to merge.

**OpenNF** (Gember-Jacobson et al., SIGCOMM 2014) closes those races with a combination of events and forwarding updates,
run by a controller. *Checked: the abstract.* From memory: the controller gets the state from the source and puts it in the
destination; packets that still reach the source go to the controller, which makes the move *loss-free*; and the switch is
updated in two phases, so that the last packet by the old path can be recognised, which makes it *order-preserving*.

Those two guarantees are our third promise, and export, install, flip is the outline of our move. Three things differ.

- No state or packet passes through our coordinator. It would be the bottleneck, and its death would be an outage.
- Waiting for the last packet by the old path is a barrier, and across 200 switches a barrier waits for the slowest. Our
  switches number their packets instead, and the cursors move with the slot, so a switch may be as late as it likes.
- We need an answer for a crash at every step. That is what the log, the release and the fences are for.

**Its sequel** (Gember-Jacobson and Akella, HotMiddlebox 2015) finds that so much buffering hurts safety, efficiency and
scale, and proposes two remedies: peer-to-peer transfer, and packet reprocessing. *Checked: the abstract.* From memory,
reprocessing lets the source go on serving, while the destination runs copies of the same packets with their output
suppressed, to catch up. We take the direct transfer. We do not reprocess, because a NAT chooses ports at random, and the
second run would have to be made to choose the same. We send the records that changed.

**DiST** (Kothandaraman, Du and Sköldström, 2015) and **TFM** (Wang, Xie et al., ICNP 2016) also take the controller off
the path of state and packets, and TFM moves the two in parallel. *From memory; only TFM's citation was checked.* Ours has
that shape too: the source sends the state, and forwards late packets itself.

**Weak-O** (Patowary, Barua and Sukapuram, arXiv 2404.07701) goes the other way. It never buffers, accepts some reordering,
and proves that nothing stronger can be had without buffering or dropping. *Checked: the abstract.* We promise order, so we
should expect a hold, and can only make it short.

## Moving other state

**Megaphone** (Hoffmann et al., VLDB 2019) cuts a dataflow's migration into pieces as small as one likes, to avoid spikes of
latency, and prepares them ahead to avoid coordinating at the time. *Checked: the abstract.* Hence our many small slots and
short moves. From memory, each piece changes hands at a logical time, once the frontier shows that all earlier input has
been dealt with. One silent switch would stall such a frontier, so we have none.

**Shadowfax** (Kulkarni et al., 2020) reconfigures a key-value store with no coordination between cores and no check of
ownership for each key. *Checked: the abstract.* From memory, batches carry a view number, and each thread and client
crosses to the new view in its own time. Our epoch stamps do the same for switches. But its clients can be told to try
again, and the ends of a connection cannot, so our switches keep each packet until it has been processed.

**Live migration of virtual machines** copies memory while the guest runs, tracks what is dirtied, and stops the guest only
for the remainder. *Checked: a published summary of Compute Engine's procedure.* That is our *copy while serving*. From
memory, **Andromeda** (Dalton et al., NSDI 2018) has the old host pass on packets from senders that have not heard of the
move, as our source does. A guest's own TCP repairs what a migration loses or reorders; we promise not to lean on that.

**Valkey 9 and Redis** move hash slots atomically: a snapshot, a stream of changes, a pause of writes, and a hand-over. It is
the nearest thing to our move. *Checked: both projects' documentation, and Valkey's `cluster_migrateslots.c`.* The
difference is the last step. Valkey's source gives the target permission to take over, and resumes on a timer if it hears
nothing more. The target may have taken over all the same, and the source logs that writes may be lost. Redis documents a
like timer, of ten seconds. Our source also resumes on a timer, but only *before* it gives that permission, the release, and
never after. We pay for this: a destination that dies at that instant takes the slots' flows with it. The flaw
`ResumeAfterRelease` in [the model](model.md) is the other choice, and it leads to two owners.

## Not moving state at all

**Ananta** (Patel et al., SIGCOMM 2013) has a control plane built on consensus and a data plane that scales out, with NAT done
by an agent on each host. *Checked: the abstract.* Replies are steered by a stateless rule from public port to host
(*checked: a reader's notes*), and from memory a host that runs out asks the manager for more ports. We take disjoint ports
and steering by port. Our ports belong to a slot for good, so no connection waits for a grant. The price is that one slot
can run out before the pool does.

**GLB** gives each hash bucket a primary and a secondary server. The primary passes on any packet that is neither a SYN nor
of a connection that it knows, so old connections finish where they began. *Checked: its design notes.* **Beamer** (Olteanu
et al., NSDI 2018) likewise relies on the state that servers hold anyway, and **Unimog** builds on GLB and steers by measured
load. *Checked: summaries by others.* This is far simpler than Ferry, and the better choice wherever a drain may last as
long as the longest connection. An evening's rescale cannot wait for that. We keep the second hop, but only for as long as a
switch is late.

## What is ours

Only the combination: cursors that move with the slot in place of a barrier, and a release that is the source's own act. So
the log records who owns what, but the end of a pause never has to wait for it.

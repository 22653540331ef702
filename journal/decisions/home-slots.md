# A tenant with its own address lives in a few slots

**The problem.** With 384 addresses a tier has 16,384 slots, and so four ports of an address in each. On real processes a tenant with one address was first refused after about 3,500 connections, where nftables holds 55,000.

**The limit.** One table could use all 64,000 ports. With `n` slots the fullest runs out about two standard deviations early, which is 3% for 16 slots.

## The options

These figures are from a model, with 1,000 hosts by Zipf's law, in 200 runs. They are the use of one address at the first refusal.

| steering | median | worst |
| --- | --- | --- |
| 16,384 slots | 8% | 2% |
| Slots borrow blocks of 8 ports, instantly | 17% | 17% |
| Slots borrow blocks of 2 | 87% | 87% |
| By host, on 16 slots | 34% | 23% |
| By flow, on 32 slots | 95% | 92% |
| **By flow, on 16 slots** | **97%** | **95%** |

Only the last was built. On real processes, with stock sockets, a tenant then held 55,000 connections to one server with no refusal, in one run. A unit test goes on to the first refusal, and requires 93%.

Another run on real processes upgraded a tier of ad4df48b under 100 connections of a tenant with its own address, which all survived and stayed unfolded. A tenant that was then added was folded.
Its 200 connections and 100 to its forward survived a scale and a drain, and its backends were checked. After one instance of four was killed three quarters still worked, and so did all of 200 new ones.

## What was decided on the way

- **The home belongs to the address.** Addresses pass from one tenant to the next, and their ports' hold-downs and streams stay in the slots that had them. So the next tenant comes to those slots.
- **A change that would give a tenant another home is refused.** To keep the old home would leave it 64 ports of an unfolded address. At first `--force` made it a new tenant, as a new VNI does, but that broke the promise that open flows keep their address in every case.
- **The leader chooses the home, and the operator never sees it.** In the file it would make every copy that is kept elsewhere differ from the tier's. It follows from the position of the tenant's first address, so a tier that is founded again from the same file mostly gets the same.
- **Only tiers of over 512 slots for each address fold by default.** A smaller one gives a tenant 72% or more, and folding [cannot be undone](../bugs/folded-for-good.md).
- **VIPs are folded too.** Without that, a former backend that calls out from its old port would be steered to a slot with no port for it, for ever.
- **Folded ports have their own numbers and bitmaps.** Among the others they would have made the shared pool's numbers depend on the slot, and three quarters of a home slot's draws would miss.
- **The planner is unchanged.** It already trades slots by load, and home slots are placed so that blind dealing spreads them too. A race shows 16 on four workers, three to five each, with no load.
  Another gives four of them over half of the packets. After a scale, and after a death and a rebalance, the busiest worker is within a tenth of the mean.

A wrong guess: that slots are always dealt in runs. The first deal goes in turn, so equally spaced home slots would all have gone to one worker. Each is now one further into its stretch.

## Cost

By reading the code, and not by measurement: in a tier with no folded address, a switch makes one test that always fails for each packet, and one more for a reply. With a folded VIP it looks each packet's destination up in a hash table.
A worker's path for an open flow has no new instruction.

## What stands in the way

- Nothing that exists is folded or unfolded: [folded-for-good](../bugs/folded-for-good.md).
- A tier that is founded anew over a lost one, with the same hash key, may fold a tenant that the old one did not. A lost UDP flow whose client was silent through the quarantine is then not known for an orphan, as with a new hash key.
- `ferry config --dry-run` did not know the homes, so it passed a change that the leader then refused for them: [dry-run-passes](../bugs/dry-run-passes.md).
- Hosts in the shared pool still [lose their pairing early](../bugs/unpaired-early.md), though [far less often](pairing.md).

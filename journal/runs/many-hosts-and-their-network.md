# The large tier on many hosts, with the network measured beside it

## The question
Does the whole tier, with 12 million flows at 25 Mpps, keep its promises over a real network, and settle within 5 s? When a packet is late or lost there, is that the network's doing or Ferry's?
One machine cannot say, since its paths neither stall nor differ, and [the earlier runs](real-network.md) did not measure the paths between the tier's own hosts.
An eighth of the tier runs first, to try the method. It keeps all 200 switches, so each instance has the links and the load of the whole tier's.

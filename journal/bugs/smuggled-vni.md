+++
status = "mended"
+++

# smuggled-vni: a tenant could send as another, and read another's packets

Found by an independent test.

## How it showed

A tenant's machine asked its card to cut up a UDP packet whose data read as a VXLAN datagram with another VNI, and gave it a wrong checksum field or a wrong length. Over a virtual link, 50 of its 50 packets left as the other tenant's.

The other way round, a tenant sent frames whose IP length covered one more datagram. When the switch's card joined one to a neighbour's datagram (GRO), the neighbour's packet left as the tenant's data. That took 165 of 300.

## Cause

With `UDP_GRO` the kernel gives a buffer and a segment size. That is either a run of datagrams, or one datagram whose inner packet is to be cut. The switch decided which from the inner length and checksum, and a tenant writes both.

## Fix

The socket for plain VXLAN never has that option, so the kernel cuts both kinds by flags that only it can see. `TunnelEndpoint` is the only socket that the edge accepts. The guess, and the switch's own cutting of UDP, are deleted.
[The decision](../decisions/no-receive-offload.md) has the other options and the cost.

The rest of the edge was then read for the same mistake:

| place | who decides where a packet ends, and whose it is |
| --- | --- |
| Large TCP, and nested tunnels | Every piece repeats the datagram's own VXLAN header and IP addresses. Only checksums are written inside a nested packet. |
| Bundles | The peer writes each length and VNI. |
| Fragments | They are kept apart by peer, VNI and tenant. One count was shared, and [no longer is](scattered-fragments.md). |
| The trailer | Its tag is secret, and it says only how to cut the packet that it follows. |
| AF_XDP | The outer IP and UDP lengths. An unfinished inner checksum does waive the outer one, but VXLAN need not have that at all. |

## Tests

- `whatever_one_tenant_writes_the_others_datagrams_in_its_run_arrive_untouched` in `crates/node/src/driver/edge/tests.rs`
- `whatever_one_tenant_sends_the_others_packets_leave_as_they_would_alone` in `crates/protocol/tests/rules/ingress/isolation.rs`
- `no_data_that_a_tenant_leaves_to_its_card_passes_for_anothers_datagram` in `crates/ferry/tests/commands/offload.rs`
- `a_large_udp_packet_becomes_the_datagrams_that_its_sender_asked_for` in `crates/ferry/tests/commands/offload.rs`

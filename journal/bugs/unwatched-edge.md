+++
status = "open"
severity = "low"
breaks = ["B6"]
harm = "wrong answer"
summary = "A switch in a container does not notice the loss of its link if `--edge` is a wildcard or an address on `lo`."
when = "An instance shares its host with every switch, and the link is down for a timeout. The link is a virtual device, such as a veth, that has neither the `--edge` address nor the `--listen` one."
effect = "UDP flows time out meanwhile, and get other ports with no error."
remedy = "Give `--edge` the address of that device."
mechanism = "Ports, lookups and their quarantine"
+++

# unwatched-edge: a virtual link that has none of the switch's addresses is not watched

It was left over from [unplugged-with-its-switches](unplugged-with-its-switches.md).

## How it showed
In an independent test, 200 of 200 DNS sockets had other ports after a veth had been down for 12 s, in three runs. None had when `--edge` was the veth's own address.

## Cause
A switch watches network cards, and the devices that have its addresses. It leaves out other virtual devices, since those of containers come and go on its host.

## A fix to try
Also watch the devices by which the host's routes reach `edge.peers`.

## Tests
`it_watches_the_only_link_of_a_container_whose_edge_has_a_wildcard_address` in `crates/node/src/sys/carrier.rs`

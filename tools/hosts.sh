# shellcheck shell=bash
# Linux hosts in network namespaces, attached to a tier by the kernel's own VXLAN devices, as docs/real-clients.md describes.
# The scripts that test the edge source this. The tier runs in their own namespace, and its switches listen on 192.0.2.1.

# on HOST COMMAND...
on() { nsenter --net="/run/netns/$1" "${@:2}"; }

add_host() { ip netns add "$1" && ip -n "$1" link set lo up; }

# lay_cable HOST N makes a link, called HOST at the tier's end and `underlay` at the host's, which has 192.0.2.N.
# It has no carrier until `plug_in HOST`.
lay_cable() {
    ip -batch - <<END || return
link add $1 type veth peer name underlay netns $1
address add 192.0.2.1 peer 192.0.2.$2 dev $1
link set $1 up
END
    ip -n "$1" address add "192.0.2.$2" peer 192.0.2.1 dev underlay
}

plug_in() { ip -n "$1" link set underlay up; }

# This gives the link one receive queue. Without it, two CPUs can race packets to the switch.
keep_order() { ethtool -K "$1" gro on > /dev/null && on "$1" ethtool -K underlay tx off > /dev/null; }

# add_tunnel HOST MAC MTU VNI PORT ADDRESS [OPTION...] makes the device `vxlan`. The options are those of `ip link add type vxlan`.
add_tunnel() {
    local host=$1 mac=$2 mtu=$3 vni=$4 port=$5 address=$6
    ip -n "$host" -batch - <<END
link add vxlan address $mac mtu $mtu type vxlan id $vni remote 192.0.2.1 dstport $port ${*:7}
address add $address dev vxlan
link set vxlan up
END
}

# Otherwise the kernel leaves inner checksums and segmentation to a network card, which a veth does not have.
turn_offload_off() { on "$1" ethtool -K vxlan tx off > /dev/null; }

# pin_gateway HOST GATEWAY spares the host its ARP. The tier takes frames for any MAC.
pin_gateway() { ip -n "$1" neighbour replace "$2" lladdr 02:fe:00:00:00:01 dev vxlan; }

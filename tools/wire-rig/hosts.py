"""The rig's network namespaces, the veths between them, and the processes that run there."""

import ctypes
import os
import signal
import socket
import struct
import subprocess
from typing import Any

LIBC = ctypes.CDLL(None)
CLONE_NEWNET, CLONE_NEWNS = 0x40000000, 0x20000
ONE_QUEUE = "numtxqueues 1 numrxqueues 1"

# Generic netlink: linux/netlink.h, linux/genetlink.h and linux/netdev.h.
NETLINK_GENERIC, REQUEST, ACK, DUMP, ERROR, DONE = 16, 1, 4, 0x300, 2, 3
CONTROL, GET_FAMILY, FAMILY_ID, FAMILY_NAME = 16, 3, 1, 2
NAPI_GET, NAPI_SET, NAPI_DEVICE, NAPI_ID, NAPI_PID, NAPI_THREADED = 11, 14, 1, 2, 4, 8


def shell(script: str, host: str | None = None) -> None:
    subprocess.run([*enter(host), "bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def enter(host: str | None) -> list[str]:
    return ["ip", "netns", "exec", host] if host else []


def ask_netlink(link: socket.socket, family: int, command: int, flags: int, values: dict[int, bytes]) -> dict[int, bytes]:
    body = b"".join(struct.pack("HH", 4 + len(it), key) + it + bytes(-len(it) % 4) for key, it in values.items())
    link.send(struct.pack("IHHIIBBH", 20 + len(body), family, REQUEST | flags, 0, 0, command, 1, 0) + body)
    reply, found, at = link.recv(65536), {}, 20
    size, kind = struct.unpack_from("IH", reply)
    assert kind != ERROR or reply[16:20] == bytes(4), "netlink refused to set up NAPI"
    while kind > DONE and at < size:
        length, key = struct.unpack_from("HH", reply, at)
        found[key], at = reply[at + 4 : at + length], at + (length + 3 & ~3)
    if flags == DUMP and size == len(reply):
        link.recv(65536)
    return found


class Hosts:
    """The generator and the sink are in this process's own new namespace. The device under test is in `box` and `last`."""

    def __init__(self, count: int, mtu: int) -> None:
        assert LIBC.unshare(CLONE_NEWNET | CLONE_NEWNS) == 0, "needs root"
        self.home = os.open("/proc/self/ns/net", os.O_RDONLY)
        self.last = "box2" if count == 2 else "box"
        self.children: list[subprocess.Popen[str]] = []
        shell("mount --make-rprivate / && mount -t tmpfs none /run && ip link set lo up")
        os.chdir("/run")
        for host in ["box", "box2"][:count]:
            shell(f"ip netns add {host}")
            shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1 net.ipv4.conf.{all,default}.rp_filter=0", host)
            shell("ip link set lo up", host)
        shell(f"""
            ip link add gen {ONE_QUEUE} type veth peer name in address 02:00:00:00:00:01 {ONE_QUEUE} netns box
            ip link add sink address 02:00:00:00:00:02 {ONE_QUEUE} type veth \\
                peer name out address 02:00:00:00:00:03 {ONE_QUEUE} netns {self.last}
            ip link set gen up; ip link set sink up; ethtool -K gen tso off""")
        shell("ip link set in up; ethtool -K in gro on; ip address add 192.0.2.1/32 dev in", "box")
        way_out = """
            ip link set out up; ethtool -K out tx-udp-segmentation off
            ip address add 192.0.2.2/32 dev out; ip route add 192.0.2.8/29 dev out
            for n in 11 12; do ip neighbour add 192.0.2.$n lladdr 02:00:00:00:00:02 dev out; done"""
        shell(way_out, self.last)
        if count == 2:
            end = f"fabric mtu {mtu} {ONE_QUEUE} netns"
            shell(f"ip link add {end} box type veth peer name {end} box2")
            for host, own, peer in ("box", 1, 2), ("box2", 2, 1):
                shell(f"ip address add 192.0.2.{own} peer 192.0.2.{peer} dev fabric; ip link set fabric up", host)
                shell("ethtool -K fabric gro on tso off tx-udp-segmentation off", host)

    def add_idle_host(self, mtu: int) -> None:
        """It has links of its own to both boxes, so that its traffic is not charged to the switch under test."""
        shell("ip netns add idle; ip -n idle link set lo up")
        for host, number in ("box", 1), ("box2", 2):
            shell(f"""
                ip link add {host} mtu {mtu} netns idle type veth peer name idle mtu {mtu} netns {host}
                ip -n idle address add 192.0.2.3 peer 192.0.2.{number} dev {host}; ip -n idle link set {host} up
                ip -n {host} address add 192.0.2.{number} peer 192.0.2.3 dev idle; ip -n {host} link set idle up""")

    def start(self, host: str | None, cores: list[int], command: list[str], **how: Any) -> "subprocess.Popen[str]":
        prefix = ["setpriv", "--pdeathsig", "KILL", "taskset", "-c", ",".join(map(str, cores)), *enter(host)]
        self.children.append(subprocess.Popen(prefix + command, text=True, **how))
        return self.children[-1]

    def stop(self) -> None:
        for child in reversed(self.children):
            child.send_signal(signal.SIGKILL)
            child.wait()

    def pin_napi(self, host: str, device: str, core: int) -> int:
        """Gives a veth's receiving a kernel thread on `core`. Returns the thread's id."""
        LIBC.setns(os.open(f"/run/netns/{host}", os.O_RDONLY), 0)
        link, index = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_GENERIC), socket.if_nametoindex(device)
        LIBC.setns(self.home, 0)
        (netdev,) = struct.unpack("H", ask_netlink(link, CONTROL, GET_FAMILY, 0, {FAMILY_NAME: b"netdev\0"})[FAMILY_ID])
        napi = ask_netlink(link, netdev, NAPI_GET, DUMP, {NAPI_DEVICE: struct.pack("I", index)})[NAPI_ID]
        ask_netlink(link, netdev, NAPI_SET, ACK, {NAPI_ID: napi, NAPI_THREADED: struct.pack("I", 1)})
        (thread,) = struct.unpack("I", ask_netlink(link, netdev, NAPI_GET, 0, {NAPI_ID: napi})[NAPI_PID])
        assert thread != 0, "the kernel's threads cannot be seen from inside a PID namespace"
        os.sched_setaffinity(thread, [core])
        os.sched_setscheduler(thread, os.SCHED_FIFO, os.sched_param(2))
        return thread

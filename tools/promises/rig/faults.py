"""Faults of the network. Each case has a network namespace of its own, so they reach nothing else."""

import contextlib
import fcntl
import heapq
import itertools
import os
import queue
import select
import signal
import socket
import struct
import subprocess
import time

from .hosts import background
from .tier import SWITCHES, eventually
from .verdicts import require


def shell(lines):
    require("VERDICTS" in os.environ, "it changes the network, and was not started by the runner")
    subprocess.run(["sh", "-ec", lines], check=True)


def _set(ports):
    require(ports, "no port to cut")
    return "{ %s }" % ", ".join(map(str, set(ports)))


@contextlib.contextmanager
def dropping(*matches):
    table, rules = f"cut{time.time_ns()}", " ".join(f"{match} drop;" for match in matches)
    shell(f"nft 'table ip {table} {{ chain in {{ type filter hook input priority 0; {rules} }}; }}'")
    yield
    shell(f"nft delete table ip {table}")


def cut_from_switches(t, instance):
    """Both ways, and from nothing else. The tier must be `BY_UDP`."""
    own, theirs = _set(t.ports(instance, "--listen")), _set([t.ports(name, "--listen")[0] for name in SWITCHES])
    return dropping(f"udp sport {own} udp dport {theirs}", f"udp dport {own} udp sport {theirs}")


def deaf(t, instance):
    """It gets no datagram, and its own arrive."""
    return dropping(f"udp dport {_set([own for own, _, _ in t.sockets(instance, 'udp')])}")


def cut_from_coordinators(t, name):
    """Its connections fall silent. No other node can make a new one meanwhile."""
    theirs = t.ports(name, "--coordinators")
    own = _set([own for own, far, _ in t.sockets(name, "tcp") if far in theirs])
    return dropping(f"tcp sport {own}", f"tcp dport {own}", f"tcp dport {_set(theirs)} tcp flags syn")


@contextlib.contextmanager
def frozen(t, *names):
    """With their children, such as a member's etcd."""
    for name in names:
        os.killpg(t.pids[name], signal.SIGSTOP)
    yield
    for name in names:
        os.killpg(t.pids[name], signal.SIGCONT)


def stuttering(t, *names):
    """They run for a tenth of a second in every second, as on a disk that is very slow."""

    def stand_still(_):
        with frozen(t, *names):
            time.sleep(0.9)

    return t.meanwhile(stand_still, 0.1)


def lossy_fabric(t, percent):
    """Datagrams between switches and workers are lost at random. The tier must be `BY_UDP`."""
    ports = _set(t.fabric_ports())
    return dropping(f"udp sport {ports} udp dport {ports} numgen random mod 100 < {percent}")


def narrow(mbit, *matches, burst=None, shared=False):
    """Gives what each of these matches, such as `dport 4790`, a link with this rate and a queue. Or they share one."""
    bursts = f"burst {burst} cburst {burst}" if burst else ""
    shell("tc qdisc add dev lo root handle 1: htb")
    for band, match in zip(itertools.repeat(1) if shared else itertools.count(1), matches):
        shell(f"tc class replace dev lo parent 1: classid 1:{band} htb rate {mbit}mbit {bursts} quantum 65536")
        shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip {match} 0xffff flowid 1:{band}")


def _divert(device, matches):
    shell("ip link set lo gso_max_segs 1; tc qdisc add dev lo ingress")  # each datagram alone, as on a wire
    for match in matches:
        shell(
            f"tc filter add dev lo ingress protocol ip u32 match ip {match} 0xffff action mirred egress redirect dev {device}"
        )


def bottleneck(mbit, queue_bytes, *matches):
    """One link for all that these match, beyond its senders' hosts. It drops what its queue has no room for."""
    shell("ip link add way type ifb; ip link set way up")
    shell(f"tc qdisc add dev way root tbf rate {mbit}mbit burst 16k limit {queue_bytes}")
    _divert("way", matches)


def delay_line(delay, *matches):
    """What these match arrives `delay(source port, destination port)` seconds late, in order. It stands in for netem."""
    tunsetiff, tun_no_pi = 0x400454CA, 0x1001
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, tunsetiff, struct.pack("16sH", b"far", tun_no_pi))

    def carry():
        line, last_due = [], {}
        for turn in itertools.count():
            if select.select([device], [], [], max(0, line[0][0] - time.time()) if line else None)[0]:
                packet = os.read(device, 1 << 16)
                ports = struct.unpack("!HH", packet[20:24])
                last_due[ports] = max(last_due.get(ports, 0), time.time() + max(0, delay(*ports)))
                heapq.heappush(line, (last_due[ports], turn, packet))
            while line and line[0][0] <= time.time():
                os.write(device, heapq.heappop(line)[2])

    shell("""
        ip link set far mtu 65535 txqueuelen 10000 addrgenmode none up
        cd /proc/sys/net/ipv4/conf; echo 1 > far/accept_local; echo 1 > far/route_localnet
        echo 0 > far/rp_filter; echo 0 > all/rp_filter
    """)
    background(carry)
    _divert("far", matches)


class Relay:
    """Passes TCP from `SHIFT` above a port to that port, after `delay()` each way and at some bytes a second."""

    SHIFT = 1000

    def __init__(self, host, port, delay, rate=None):
        self.to, self.delay, self.rate, self.is_cut, self.open = (host, port), delay, rate, False, []
        background(self.accept, socket.create_server((host, port + self.SHIFT)))

    def accept(self, listener):
        while True:
            near, far = listener.accept()[0], socket.socket()
            if self.is_cut or far.connect_ex(self.to):
                near.close()
                continue
            self.open += [near, far]
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                background(self.take, source, line)
                background(self.deliver, line, sink)

    def take(self, source, line):
        free_at = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                free_at = max(free_at, time.monotonic()) + (len(data) / self.rate if self.rate else 0)
                line.put((free_at + self.delay(), data))
        line.put(None)

    def deliver(self, line, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self, is_cut):
        self.is_cut = is_cut
        while is_cut and self.open:
            with contextlib.suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)


def behind_relays(t, name, delay=lambda: 0):
    """Restarts a node, which then reaches the coordinators by relays. Returns what cuts those, or mends them."""
    ports = t.ports(name, "--coordinators")
    relays = [Relay(t.host, port, delay) for port in ports]
    t.set_flag(name, "--coordinators", ",".join(f"{t.host}:{port + Relay.SHIFT}" for port in ports))
    t.kill(name)
    t.start(name)
    require(eventually(lambda: t.is_ready(name)), f"{name} is not ready behind its relays")
    time.sleep(3)

    def cut(is_cut=True):
        for relay in relays:
            relay.cut(is_cut)

    return cut

"""Faults of the network. Each case has a network namespace of its own, so they reach nothing else."""

import contextlib
import os
import queue
import signal
import socket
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


def narrow(mbit, *matches, burst=None):
    """Gives what each of these matches, such as `dport 4790`, a link of its own with this rate and a queue."""
    bursts = f"burst {burst} cburst {burst}" if burst else ""
    shell("tc qdisc add dev lo root handle 1: htb")
    for band, match in enumerate(matches, 1):
        shell(f"tc class add dev lo parent 1: classid 1:{band} htb rate {mbit}mbit {bursts} quantum 65536")
        shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip {match} 0xffff flowid 1:{band}")


class Relay:
    """Passes TCP from `SHIFT` above a port to that port, after a delay each way and at some bytes a second."""

    SHIFT = 1000

    def __init__(self, host, port, delay=0, rate=None):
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
                line.put((free_at + self.delay, data))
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


def behind_relays(t, name):
    """Restarts a node, which then reaches the coordinators by relays. Returns what cuts those, or mends them."""
    ports = t.ports(name, "--coordinators")
    relays = [Relay(t.host, port) for port in ports]
    t.set_flag(name, "--coordinators", ",".join(f"{t.host}:{port + Relay.SHIFT}" for port in ports))
    t.kill(name)
    t.start(name)
    require(eventually(lambda: t.is_ready(name)), f"{name} is not ready behind its relays")
    time.sleep(3)

    def cut(is_cut=True):
        for relay in relays:
            relay.cut(is_cut)

    return cut

"""Stock Linux hosts at both ends, on the network of docs/real-clients.md, with the timeouts that ship."""

import collections
import concurrent.futures
import contextlib
import ctypes
import shlex
import socket
import struct
from pathlib import Path

from rig import *

FAR, BACKEND, RETIRED = "198.18.0.2", "172.16.0.2", "172.16.0.3"
HOSTS = {"tenant": (TENANTS, "10.0.0"), "router": (OUTSIDE, "100.64.0"), "backend": (BACKENDS, "172.16.0")}
HOSTS_SH = Path(__file__).resolve().parents[2] / "hosts.sh"


def attach(host, vni, network):
    script = f"""source "$0"; add_host {host}; lay_cable {host} 1{vni}; plug_in {host}
        add_tunnel {host} 02:00:00:00:00:01 1450 {vni} {EDGE_PORT + vni - 1} {network}.2/24 nolearning
        pin_gateway {host} {network}.1; on {host} ip route add default via {network}.1
        keep_order {host}; turn_offload_off {host}"""
    shell(shlex.join(["bash", "-ec", script, str(HOSTS_SH)]))


def network():
    """Builds it, and returns the tier that is to stand in its middle."""
    shell("mount -t tmpfs none /run")
    for host, (vni, addresses) in HOSTS.items():
        attach(host, vni, addresses)
    shell(f"""
        ip -n backend address add {RETIRED}/24 dev vxlan
        ip netns add internet
        ip -n router link add wan type veth peer name wan netns internet
        ip netns exec router sh -ec 'ip address add 198.18.0.1/24 dev wan; ip link set wan up; echo 1 > /proc/sys/net/ipv4/ip_forward'
        ip netns exec internet sh -ec 'ip address add {FAR}/24 dev wan; ip link set wan up; ip route add default via 198.18.0.1'
        ip netns exec internet ethtool -K wan tx off > /dev/null
    """)
    sides = (
        ("tenants", "10.0.0.0/24", TENANTS),
        ("outside", "0.0.0.0/0", OUTSIDE),
        ("backends", "172.16.0.0/24", BACKENDS),
    )
    routes = "".join(route(side, prefix, EDGE_PORT + vni - 1, host=f"192.0.2.1{vni}") for side, prefix, vni in sides)
    vips = vip("198.51.100.1:80", f"{BACKEND}:80", f"{RETIRED}:80")
    return Nodes('edge.peers = ["192.0.2.0/24"]', ["203.0.113.0/30"], routes, vips, host="192.0.2.1")


def socket_on(host, *kind):
    def make():  # in a thread of its own, which alone enters the host's namespace
        with open(f"/run/netns/{host}") as namespace:
            require(ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0, f"cannot enter {host}")
        return socket.socket(*kind)

    return each(lambda _: make(), [0])[0]


def each(function, items):
    with concurrent.futures.ThreadPoolExecutor(len(items)) as threads:
        return list(threads.map(function, items))


def serve(host):
    """It answers each `?` with its own address, and likewise a FIN after a `w`, 250 s later. Returns its callers."""

    def talk(connection):
        with connection, contextlib.suppress(OSError):
            while got := connection.recv(1):
                if got == b"w":
                    connection.recv(1)
                    sleep(250)
                if got != b"!":
                    connection.send(connection.getsockname()[0].encode())

    def accept():
        while True:
            connection, caller = listener.accept()
            callers.append(caller)
            background(talk, connection)

    listener, callers = socket_on(host), []
    listener.bind(("", 80))
    listener.listen(1000)
    background(accept)
    return callers


def dial(host, to, port=0, patience=5):
    connection = socket_on(host)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    connection.settimeout(patience)
    connection.bind(("", port))
    connection.connect((to, 80))
    return connection


def ask(connection, times=1):
    for _ in range(times):
        connection.send(b"?")
        if not (name := connection.recv(99)):
            raise ConnectionError
    return name.decode()


def reset(connection, last_words=b""):
    """With last words, it is what close() does if something is unread."""
    if last_words:
        connection.send(last_words)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


@case("linux:retired-backend", "D70", 15, "retired-backend", SLEEPS, is_dead=False)
@case("linux:dead-backend", "D70", 20, "retired-backend", SLEEPS, is_dead=True)
def retired_backend(is_dead):
    """A busy proxy uses the same 100 ports again. None of its new connections gets a backend that is retired."""

    def backend_of(port):
        try:
            connection = dial("internet", VIP[0], port, 1.5)
            name = ask(connection, 1 if is_dead else 4)
            reset(connection, b"" if is_dead else b"!")
            return name
        except OSError:
            return "none"

    def backends():
        return dict(collections.Counter(each(backend_of, range(20000, 20100))))

    with network() as t:
        serve("backend")
        if is_dead:
            rule = f"type filter hook input priority 0; ip daddr {RETIRED} drop;"
            shell(f"ip netns exec backend nft 'table ip dead {{ chain in {{ {rule} }}; }}'")
        before = backends()
        require(set(before) == {BACKEND, "none" if is_dead else RETIRED}, f"before, they got {before}")
        t.must(f"config retire-backend 198.51.100.1:80 {RETIRED}:80")
        for _ in range(3):
            sleep(3 if is_dead else 2)
            expect((after := backends()) == {BACKEND: 100}, f"they get {after}")


@case("linux:reused-port", "B1 D1", 310, "reused-port", SLEEPS)
def reused_port():
    """Ports are used again 273 to 276 s later, when Linux's first numbers have just gone round."""

    def breaks(n):
        sleep(n * 0.01)
        connection, began = dial("tenant", FAR, 20000 + n), now()
        sleep(45)
        ask(connection, 3)
        reset(connection, b"!")
        until(began + 273 + n * 0.02)
        try:
            connection = dial("tenant", FAR, 20000 + n)
            for _ in range(40):
                ask(connection)
                sleep(0.5)
            return False
        except OSError:
            return True

    with network():
        serve("internet")
        broken = sum(each(breaks, range(150)))
        expect(broken == 0, f"{broken} of 150 busy connections broke")


@case("linux:forgotten", "B16", 15, load=SLEEPS, deaf=[])
@case("linux:forgotten-deaf-server", "B16", 15, load=SLEEPS, deaf=["backend"])
@case("linux:forgotten-deaf-client", "B16", 15, load=SLEEPS, deaf=["internet"])
@case("linux:forgotten-both-deaf", "B16", 15, "unheard-challenge", SLEEPS, deaf=["backend", "internet"])
@case("linux:forgotten-retired", "B16 D70", 25, "unheard-challenge", SLEEPS, deaf=["backend", "internet"], retires=True)
def forgotten(deaf, retires=False):
    """Both ends lose 100 connections without a word, and the ports are used again. The `deaf` hear no challenge."""
    tcp_repair, ports = 19, range(20000, 20100)

    def waits(port):
        began = now()
        # The first connection from a retired backend's port is reset.
        for _ in range(2 if retires else 1):
            with contextlib.suppress(OSError), dial("internet", VIP[0], port, 10 if retires else 5) as connection:
                name = ask(connection)
                return None if retires and name == RETIRED else now() - began

    with network() as t:
        listener = socket_on("backend")
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("", 80))
        listener.listen(1000)
        ends = [dial("internet", VIP[0], port) for port in ports] + [listener.accept()[0] for _ in ports]
        for end in ends:
            end.setsockopt(socket.IPPROTO_TCP, tcp_repair, 1)
            end.close()
        listener.close()
        serve("backend")
        if retires:
            t.must(f"config retire-backend 198.51.100.1:80 {RETIRED}:80")
        for host in deaf:
            rule = "type filter hook input priority 0; ct state invalid drop; tcp flags == ack ct status & assured == 0 drop;"
            shell(f"ip netns exec {host} nft 'table ip deaf {{ chain in {{ {rule} }}; }}'")
        took = [wait for wait in each(waits, ports) if wait]
        expect(len(took) == 100, f"{len(took)} of 100 connected, in up to {max(took, default=0):.2f} s")


@case("linux:half-close", "B1", 260, "half-close", SLEEPS)
def half_close():
    """A client sends its request and a FIN, and the answer takes 250 s."""
    with network():
        serve("internet")
        connection, answer = dial("tenant", FAR, patience=270), None
        connection.send(b"w")
        connection.shutdown(socket.SHUT_WR)
        with contextlib.suppress(OSError):
            answer = connection.recv(99)
        expect(answer == FAR.encode(), f"the answer is {answer}")


@case("linux:blind-reset", "D9", 290, "blind-reset", SLEEPS)
def blind_reset():
    """Someone sends each of eight idle connections 32,768 resets, evenly spread. They are used again after 280 s."""

    def is_reset(connection):
        try:
            return not ask(connection)
        except OSError:
            return True

    with network():
        callers, began = serve("internet"), now()
        idle, raw = [dial("tenant", FAR) for _ in range(8)], socket_on("internet", socket.AF_INET, socket.SOCK_RAW, TCP)
        sleep(2)
        require(len(callers) == 8, "the connections did not open")
        for n in reversed(range(1 << 15)):
            for public in callers:
                raw.sendto(tcp((FAR, 80), public, RST, n << 17, window=0)[20:], (public[0], 0))
            if n % 10 == 0:
                sleep(0.002)
        until(began + 280)
        ended = sum(each(is_reset, idle))
        expect(ended == 0, f"{ended} of 8 idle connections were reset")

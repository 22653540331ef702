"""Resets that a Linux host believes, though their number is not the one that it expects next. They must end their flows."""

import contextlib
import socket
import subprocess
from time import sleep

from rig.faults import shell
from rig.packets import RST, VIP, tcp
from rig.tier import Nodes
from rig.verdicts import case, expect, require

from .linux import FAR, dial, network, reset, socket_on

TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ, TCP_SEND_QUEUE = 19, 20, 21, 2


def listen() -> socket.socket:
    listener = socket_on("backend")
    listener.bind(("", 80))
    listener.listen(1000)
    listener.settimeout(5)
    return listener


def connect(listener: socket.socket) -> tuple[socket.socket, socket.socket]:
    return dial("internet", VIP[0]), listener.accept()[0]


def expect_no_flow_left(t: Nodes, connections: int) -> None:
    sleep(5)
    for host in "backend", "internet":
        still_open = subprocess.check_output(["ss", "-N", host, "-Htn", "state", "established", "state", "close-wait"])
        require(not still_open, f"{host} still has connections")
    left = sum(it["flow"]["expires_in_ms"] > 3_600_000 for it in t.json("flow list --limit 1000")["flows"])
    expect(left == 0, f"of {connections} connections that both ends have closed, {left} flows have over an hour to go")


@case("linux:reset-at-fin", "B16", 20, "believed-resets")
def reset_at_fin() -> None:
    """Clients close, and then reset with the number of their FIN, as macOS does. A raw socket sends that reset."""
    with network() as t:
        listener, raw = listen(), socket_on("internet", socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
        pairs = [connect(listener) for _ in range(50)]
        for client, _ in pairs:
            client.shutdown(socket.SHUT_WR)
        sleep(0.5)
        for client, _ in pairs:
            client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)  # so that it is closed in silence
            client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE)
            fin, port = client.getsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ) - 1, client.getsockname()[1]
            client.close()
            raw.sendto(tcp((FAR, port), VIP, RST, fin, window=0)[20:], (VIP[0], 0))
        expect_no_flow_left(t, len(pairs))


@case("linux:aborted-uploads", "B16", 25, "believed-resets")
def aborted_uploads() -> None:
    """Clients abort their uploads, on a path that loses a tenth of the segments but for SYNs and resets."""
    rule = "tcp flags & (syn | rst) == 0 numgen random mod 100 < 10 drop"
    with network() as t:
        listener = listen()
        pairs = [connect(listener) for _ in range(200)]
        shell(f"ip netns exec router nft 'table ip lossy {{ chain c {{ type filter hook forward priority 0; {rule}; }}; }}'")
        for at in range(0, len(pairs), 20):
            for _ in range(10):
                for client, server in pairs[at : at + 20]:
                    client.setblocking(False)
                    with contextlib.suppress(BlockingIOError):
                        client.send(bytes(20000))
                    with contextlib.suppress(BlockingIOError):
                        server.recv(1 << 20, socket.MSG_DONTWAIT)
                sleep(0.01)
            for client, _ in pairs[at : at + 20]:
                reset(client)
        shell("ip netns exec router nft flush ruleset")
        sleep(0.5)
        for _, server in pairs:
            reset(server)
        expect_no_flow_left(t, len(pairs))

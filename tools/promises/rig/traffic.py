"""Steady traffic on many flows, and the judgement of its record."""

import collections
import struct
import time

from .hosts import passed
from .packets import *
from .verdicts import expect, require


class Traffic:
    """Each tenant has a TCP connection and a UDP flow. Both ends of both send a numbered packet in every round.

    A tenant's packets and its server's always enter by the same switch."""

    def __init__(self, tier, tenants=60, switches=3, **how):
        self.tier, self.switches, self.rounds = tier, switches, 0
        numbers = range(1, tenants + 1)
        self.publics = {TCP: tier.connect(numbers, **how), UDP: tier.ask(numbers, **how)}
        require(all(len(flows) == tenants for flows in self.publics.values()), "flows did not open")
        self.first = len(tier.seen)

    def run(self, seconds, gap=0.05):
        end = time.time() + seconds
        while time.time() < end:
            for n in self.publics[TCP]:
                data, switch = struct.pack("!II", n, self.rounds), n % self.switches
                self.tier.send(TENANTS, tcp(tenant(n), SERVER, ACK, 1000, 5000, data), switch)
                self.tier.send(OUTSIDE, tcp(SERVER, self.publics[TCP][n], ACK, 5000, 1000, data), switch)
                self.tier.send(TENANTS, udp(tenant(n), SERVER, data), switch)
                self.tier.send(OUTSIDE, udp(SERVER, self.publics[UDP][n], data), switch)
            self.rounds += 1
            time.sleep(gap)

    def flows_of(self, instance):
        """Those that it has served so far."""
        ports = self.tier.source_ports(instance)
        return {(s.proto, s.dst[0]) for s in passed(self.tier.seen[self.first :], TENANTS) if s.via[1] in ports}

    def judge(self, dead=frozenset(), lossy_switch=None):
        """Every packet came out once, in order and rightly translated.

        The `dead` flows' clients were reset or refused instead, and no others. Those that enter by `lossy_switch` may lose
        any packet but their last."""
        time.sleep(2)
        got, told, astray, remapped = collections.defaultdict(list), set(), 0, 0
        for s in self.tier.seen[self.first :]:
            if s.proto == ICMP or s.flags & RST:
                if s.vni == TENANTS:
                    told.add((UDP if s.proto == ICMP else TCP, s.dst[0]))
                continue
            n, turn = struct.unpack("!II", s.data)
            got[s.proto, n, s.vni].append(turn)
            astray += s.vni == TENANTS and s.dst != tenant(n)
            may_reopen = s.proto == UDP and (UDP, tenant(n)[0]) in told
            remapped += s.vni == OUTSIDE and s.src != self.publics[s.proto][n] and not may_reopen
        expect(
            astray == remapped == 0, f"{astray} packets reached another client, and {remapped} were silently remapped"
        )
        disordered = sum(turns != sorted(set(turns)) for turns in got.values())
        expect(disordered == 0, f"{disordered} flows had packets doubled or out of order")
        live = [(proto, n) for proto, flows in self.publics.items() for n in flows if (proto, tenant(n)[0]) not in told]
        expect(
            told == dead,
            f"{len(told & dead)} of {len(dead)} dead flows were reset or refused, and {len(told - dead)} others",
        )
        lost = 0
        for proto, n in live:
            wanted = {self.rounds - 1} if n % self.switches == lossy_switch else set(range(self.rounds))
            lost += sum(len(wanted - set(got[proto, n, side])) for side in (TENANTS, OUTSIDE))
        expect(lost == 0, f"those that were not have lost {lost} of {2 * len(live) * self.rounds} packets")


def silently_remapped(mappings, seen):
    """How many of these tenants' UDP flows came out with another public address before their clients were refused."""
    told, remapped = set(), set()
    for s in seen:
        if s.proto == ICMP and s.vni == TENANTS:
            told.add(s.dst[0])
        elif s.proto == UDP and s.vni == OUTSIDE and s.src != mappings.get(s.number, s.src):
            remapped |= {tenant(s.number)[0]} - told
    return len(remapped)

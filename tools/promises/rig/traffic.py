"""Steady traffic on many flows, and the judgement of its record."""

import collections
import struct
import time

from .packets import *
from .verdicts import expect, require


class Traffic:
    """Each tenant has a TCP connection and a UDP flow. Both ends of both send a numbered packet in every round.

    A tenant's packets and its server's always enter by the same switch."""

    def __init__(self, tier, tenants=60, switches=3):
        self.tier, self.switches, self.rounds = tier, switches, 0
        self.publics = {TCP: tier.connect(range(1, tenants + 1)), UDP: tier.ask(range(1, tenants + 1))}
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

    def judge(self, deaths=False, lossy=False):
        """Every packet came out once, in order and rightly translated.

        After `deaths`, a flow whose client was reset or refused may lose packets. If `lossy`, any flow may, but for
        its last packet."""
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
        require(not deaths or told, "no flow died")
        live = [(proto, n) for proto, flows in self.publics.items() for n in flows if (proto, tenant(n)[0]) not in told]
        expect(live if deaths else not told, f"{len(told)} flows were reset or refused, and {len(live)} were not")
        wanted = {self.rounds - 1} if lossy else set(range(self.rounds))
        lost = sum(len(wanted - set(got[proto, n, side])) for proto, n in live for side in (TENANTS, OUTSIDE))
        expect(lost == 0, f"those that were not have lost {lost} of {2 * len(live) * len(wanted)} packets")

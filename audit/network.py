"""A lossy, delaying network that every datagram between nodes must cross.

Each node advertises a public address, which is a socket of this forwarder, and what it sends leaves from that socket.
A rule in the audit's own network namespace drops whatever tries to go straight from one private address to another.
"""
import collections
import heapq
import mmap
import random
import select
import socket
import struct
import subprocess
import time

import cast
from api import MS, SECOND, now
from record import Log

NODE_PORT, PUBLIC_PORT = 7400, 7401
SHARDS = 8
BIN = 5 * MS
IP_AND_UDP_HEADERS = 28
SO_TIMESTAMPNS = 35
# An even frame's symbol makes a datagram of 854 bytes, and a mix of such frames one of 851 and 2 for each frame;
# a timing adds 10 to either. From 14 frames on, next to nothing else that a phone is sent has such a length.
MIX_BYTES = range(851 + 2 * 14, 851 + 2 * 30 + 11, 2)
RULES = """table ip audit {
  chain no_short_cuts {
    type filter hook input priority filter;
    ip saddr 127.1.0.0/24 ip daddr 127.1.0.0/24 meta l4proto udp drop
  }
}"""


def is_greeting(datagram):
    return int.from_bytes(datagram[:2], "little") < 4


class Network:
    def __init__(self):
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
        self.blocked = mmap.mmap(-1, len(cast.NODES) ** 2)
        self.extra_ms = mmap.mmap(-1, len(cast.NODES))
        self.mixes = memoryview(mmap.mmap(-1, 4 * len(cast.NODES) ** 2)).cast("I")
        self.sockets = []
        for node in cast.NODES:
            public = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            public.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
            public.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            public.bind((cast.public_address(node), PUBLIC_PORT))
            self.sockets.append(public)

    def block(self, senders, receivers):
        for sender in senders:
            for receiver in receivers:
                self.blocked[sender * len(cast.NODES) + receiver] = 1

    def heal(self):
        self.blocked[:] = bytes(len(self.blocked))

    def mixes_to(self, receiver):
        """How many datagrams of a mix's length each node has sent it so far."""
        return collections.Counter(dict(enumerate(self.mixes[receiver::len(cast.NODES)])))

    def overflows(self):
        """Datagrams that the kernel dropped because a shard was too slow to read them."""
        rows = [line.split() for line in open("/proc/net/udp")]
        return sum(int(row[-1]) for row in rows if row[1].endswith(f":{PUBLIC_PORT:04X}"))


class Shard:
    """Carries what is sent to every SHARDS-th node. Times are the kernel's, taken as the node sent."""

    def __init__(self, network, index, folder):
        self.network, self.rng = network, random.Random(index)
        self.log = Log(folder / f"network-{index}.jsonl")
        self.tap = open(folder / f"tap-{index}.txt", "w", buffering=1)
        self.receivers = {network.sockets[node]: node for node in cast.NODES[index::SHARDS]}
        self.senders = {cast.address(node): node for node in cast.NODES}
        self.delays = [[cast.delay(sender, receiver) for receiver in cast.NODES] for sender in cast.NODES]
        self.losses = [[cast.loss(sender, receiver) for receiver in cast.NODES] for sender in cast.NODES]
        self.destinations = [(cast.address(node), NODE_PORT) for node in cast.NODES]
        self.offered = [collections.Counter() for _ in cast.NODES]
        self.in_flight = []
        self.count = self.longest = self.readable_text = 0

    def take(self, public):
        receiver, wall_to_true = self.receivers[public], now() - time.time_ns() // 1000
        datagram, stamps, _, (host, _) = public.recvmsg(4096, 64)
        seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
        sender, sent_at = self.senders[host], seconds * SECOND + nanoseconds // 1000 + wall_to_true
        self.offered[sender][sent_at // BIN] += len(datagram) + IP_AND_UDP_HEADERS
        self.count += 1
        self.longest = max(self.longest, len(datagram))
        self.readable_text += cast.MARKER in datagram
        way = sender * len(cast.NODES) + receiver
        self.network.mixes[way] += len(datagram) in MIX_BYTES
        if self.rng.random() >= self.losses[sender][receiver] and not self.network.blocked[way]:
            extra = (self.network.extra_ms[sender] + self.network.extra_ms[receiver]) * MS
            due = sent_at + self.delays[sender][receiver] + extra + int(self.rng.random() * cast.JITTER)
            heapq.heappush(self.in_flight, (due, sender, receiver, datagram))

    def deliver(self):
        while self.in_flight and self.in_flight[0][0] <= (at := now()):
            due, sender, receiver, datagram = heapq.heappop(self.in_flight)
            self.network.sockets[sender].sendto(datagram, self.destinations[receiver])
            self.log.lag(at - due)
            if is_greeting(datagram) or self.rng.random() < 0.005:
                self.tap.write(f"{sender} {receiver} {datagram.hex()}\n")

    def run(self, over):
        while not over():
            self.deliver()
            readable = select.select(self.receivers, [], [], 0)[0]
            for public in readable:
                self.take(public)
            if not readable:
                time.sleep(0.0005)
        for node, bins in enumerate(self.offered):
            self.log.write("offered", node, list(bins.items()))
        self.log.write("datagrams", self.count, self.longest, self.readable_text)
        self.log.close()


def run_shard(network, index, folder, over):
    Shard(network, index, folder).run(over)

"""Steers net.cpp, which carries every datagram between numbered nodes. Times are seconds."""
import mmap
import subprocess
from collections.abc import Callable, Sequence

from basics import given, sh
from room import Room

N, BINS = 250, 8192  # as in net.cpp
ROWS = "up down buffer jitter copies nat home mtu site".split()
LAGS = 2 * N * N + len(ROWS) * N
RULES = ("table ip net {\nchain out {\ntype filter hook output priority 0\nmeta mark 1 accept\n"
         "udp dport 7400 udp dport set 7401 accept\n" +
         "".join(f"udp dport {8000 + n} ip daddr set 198.18.255.{n + 1} udp dport set 7401 accept\n"
                 for n in range(64)) + "}\n}\n")


class Network:
    def __init__(self, r: Room) -> None:
        self.in_offices: set[int] = set()
        sh("ip route add local 198.18.0.0/15 dev lo && ip route add local 10.0.0.0/24 dev lo")
        r.filter("net", RULES)
        with open("net.map", "w+b") as file:
            file.truncate(4 * (LAGS + BINS * (N + 1)))
            self.map = memoryview(mmap.mmap(file.fileno(), 0)).cast("i")
        for n in range(N):
            self.line(n, buffer=100_000, jitter=500)
        forwarder = r.launch("net.txt", r.build("net.cpp"), "net.map", stdout=subprocess.PIPE)
        given(forwarder.stdout.readline() == b"ready\n", "the forwarder does not start")

    def line(self, n: int, **values: int) -> None:
        """up, down: kbit/s. buffer, jitter: microseconds. nat: 1 cone, 2 symmetric. home: its public address."""
        for row, value in values.items():
            self.map[2 * N * N + ROWS.index(row) * N + n] = value

    def office(self, number: int, members: Sequence[int], **line: int) -> None:
        self.in_offices |= set(members)
        self.line(240 + number, **line)
        for a in members:
            self.line(a, site=number, nat=1)
            for b in members:
                self.path(a, b, 0.3, 0)

    def path(self, a: int, b: int, ms: float | None = None, loss: float | None = None) -> None:
        if ms is not None:
            self.map[a * N + b] = int(ms * 1000)
        if loss is not None:
            self.map[(N + a) * N + b] = int(loss * 1e6)

    def paths(self, count: int, ms: float | Callable[[int, int], float], loss: float = 0) -> None:
        for a in range(count):
            for b in range(count):
                self.path(a, b, ms(a, b) if callable(ms) else ms, loss)

    def lag_ms(self, since: float, until: float) -> float:
        return max(self.map[LAGS + each % BINS] for each in range(int(since * 50), int(until * 50))) / 1000

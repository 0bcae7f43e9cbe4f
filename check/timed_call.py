"""A room whose nodes are numbered, on a network that a story shapes. One loop drives a player at each node."""
from __future__ import annotations

import heapq
import itertools
import selectors
import signal
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from basics import given
from network import Network
from player import Player, Stream, now
from room import Room


class Seat:
    def __init__(self, call: TimedCall, n: int, how: list[str], cap: int) -> None:
        self.call, self.n, self.member = call, n, call.r[f"n{n}"]
        self.player: Player | None = None
        self.member.cap = cap
        self.member.launch(*how, "--listen", f"{'10.0' if n in call.net.in_offices else '198.18'}.0.{n + 1}:7400")
        self.connect()

    def connect(self) -> None:
        try:
            self.player = Player(self.call, self.n)
            self.call.selector.register(self.player, selectors.EVENT_READ, self.player)
        except OSError:
            self.call.at(now() + 0.02, self.connect)

    def counts(self, members: int) -> bool:
        return bool(self.player and (self.player.ask_status() or {}).get("members") == members)

    def kill(self) -> None:
        self.call.r.stop(self.member.name)

    def pause(self, on: bool = True) -> None:
        self.member.process.send_signal(signal.SIGSTOP if on else signal.SIGCONT)


class TimedCall:
    def __init__(self, r: Room) -> None:
        self.r, self.net, self.selector, self.turns = r, Network(r), selectors.DefaultSelector(), itertools.count()
        self.timers: list[tuple[float, int, Callable[[], None]]] = []
        self.lags: list[tuple[float, float]] = []
        self.names: dict[bytes, int] = {}
        self.sent: dict[Stream, dict[int, tuple[float, bool]]] = defaultdict(dict)  # when, and whether it is a key

    def gather(self, count: int, *flags: str, cap: int | Callable[[int], int] = 8000) -> list[Seat]:
        caps = [cap(n) if callable(cap) else cap for n in range(count)]
        seats = [Seat(self, 0, ["host", "--title", "call", *flags], caps[0])]
        given(self.until(lambda: seats[0].player, 30), "the host does not start")
        self.invitation = seats[0].member.invite()
        for n in range(1, count):
            seats.append(self.join(n, caps[n]))
            self.run(0.1)
        self.meet(seats, count, 80)
        return seats

    def join(self, n: int, cap: int = 8000) -> Seat:
        return Seat(self, n, ["join", self.invitation], cap)

    def meet(self, seats: list[Seat], members: int, seconds: float) -> None:
        end = now() + seconds
        while not all(seat.counts(members) for seat in seats):
            given(now() < end, "they do not all meet")
            self.run(0.2)

    def at(self, when: float, what: Callable[[], None]) -> None:
        heapq.heappush(self.timers, (when, next(self.turns), what))

    def run(self, seconds: float) -> None:
        self.until(lambda: False, seconds)

    def until(self, condition: Callable[[], Any], seconds: float) -> Any:
        end = now() + seconds
        while not (held := condition()) and (time := now()) < end:
            while self.timers and self.timers[0][0] <= time:
                when, _, what = heapq.heappop(self.timers)
                if time - when > 0.01:
                    self.lags.append((time, time - when))
                what()
            clogged = [key.data for key in self.selector.get_map().values() if key.data.unsent]
            for player in clogged:
                player.flush()
            wait = min(0.001 if clogged else 0.02, self.timers[0][0] - now() if self.timers else 1)
            for key, _ in self.selector.select(wait):
                self.serve(key.data)
        return held

    def serve(self, player: Player) -> None:
        try:
            player.read()
        except ConnectionError:
            self.selector.unregister(player)
            player.feeds.clear()
        for kind, fields in player.notices():
            player.handle(kind, fields)

    def lag_ms(self, since: float, until: float) -> int:
        """The longest that the players or the network were late."""
        own = [lag * 1000 for time, lag in self.lags if since <= time <= until]
        return round(max([self.net.lag_ms(since, until), *own]))

    def share(self, player: Player, stream: Stream, since: float, until: float) -> tuple[int, int]:
        """How many of the frames handed in between those times it played, and how many there were."""
        numbers = [number for number, (time, _) in self.sent[stream].items() if since <= time < until]
        return sum(number in player.played[stream] for number in numbers), len(numbers)

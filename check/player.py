"""A client in a timed call: it sends frames as a story tells it to, and notes all that it plays. Times are seconds."""
from __future__ import annotations

import contextlib
import itertools
import json
import random
import struct
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

import wire
from wire import SPEECH, THUMBNAIL, VIDEO

if TYPE_CHECKING:
    from timed_call import TimedCall

Stream = tuple[bytes, int]  # its source, and its number there
NOISE = random.Random(1).randbytes(1 << 20)
MOST_FPS = 18


def now() -> float:
    return wire.clock() / wire.S


class Player(wire.Link):
    def __init__(self, call: TimedCall, n: int) -> None:
        super().__init__(f"n{n}/api.sock")
        self.call, self.n, self.id, self.target, self.most_fps = call, n, b"", 0, 0
        self.last_status: Any = None
        self.state: Any = None
        self.handed: deque[tuple[float, bool]] = deque()
        self.answers: list[str] = []
        self.keys_wanted: set[int] = set()
        self.feeds: dict[int, Iterator[float]] = {}
        self.refusals: Counter[tuple[int, str]] = Counter()
        self.played: dict[Stream, dict[int, float]] = defaultdict(dict)  # when, by the frame's number
        self.missed: dict[Stream, list[tuple[int, ...]]] = defaultdict(list)  # the first and the last of each gap
        self.send(wire.WATCH, b"\1")

    def send(self, kind: int, fields: bytes = b"") -> None:
        super().send(kind, fields)
        self.flush()

    def flush(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().flush()

    def tiles(self, tiles: list[tuple[bytes, bool]]) -> None:
        self.send(wire.WATCH_TILES, b"\0" + b"".join(who + bytes([small]) for who, small in tiles))

    def publish(self, track: int, size: int, key: bool = False, back: int = 0) -> None:
        at, time = random.randrange(len(NOISE) - size), now()
        self.handed.append((time, key))
        head = struct.pack("<B?BBHqq", track, key, 0, 0, back, 0, int(time * wire.S))
        self.send(wire.PUBLISH, head + NOISE[at:at + size])

    def feed(self, track: int, frames: Iterator[float]) -> None:
        """`frames` publishes, and yields the time to wait."""
        def step(due: float) -> None:
            if self.feeds.get(track) is frames:
                due = max(due + next(frames), now() - 0.02)
                self.call.at(due, lambda: step(due))
        self.feeds[track] = frames
        step(now())

    def pictures(self, track: int, fps: int, kbps: Callable[[], int], key_every: float) -> Iterator[float]:
        """A key frame is three times as large as the others."""
        count = 0
        while True:
            rate = min(fps, self.most_fps / (2 if track == THUMBNAIL else 1) or fps)
            if self.target and len(self.unsent) < 1 << 20:
                if track in self.keys_wanted or count >= key_every * rate:
                    count = 0
                self.keys_wanted.discard(track)
                group = max(key_every * rate, 1)
                size = kbps() * 125 / rate * group / (group + 2) * (3 if count == 0 else random.uniform(0.8, 1.2))
                self.publish(track, max(1, min(int(size), 1 << 18)), count == 0, min(count, 1))
                count += 1
            yield 1 / rate

    def camera(self, low: int = 100, high: int = 400, fps: int = 30, thumb: int = 0, key_every: float = 2) -> None:
        if thumb:
            self.send(wire.SET_THUMBNAIL, struct.pack("<I", thumb))
            self.feed(THUMBNAIL, self.pictures(THUMBNAIL, 15, lambda: thumb, key_every))
        self.send(wire.SET_CAMERA, struct.pack("<?II", True, low, high))
        if fps:
            self.feed(VIDEO, self.pictures(VIDEO, fps, lambda: self.target, key_every))

    def talk(self, level: int = 30, gap: float = 0.02) -> None:
        def frames() -> Iterator[float]:
            for count in itertools.count():
                if count % 10 == 0:
                    self.send(wire.SET_LEVEL, bytes([level]))
                self.publish(SPEECH, 80)
                yield gap
        self.feed(SPEECH, frames())

    def microphone(self, on: bool = True) -> None:
        if not on:
            self.feeds.pop(SPEECH, None)
        self.send(wire.SET_MICROPHONE, bytes([on]))

    def order(self, wait: bool = True, **action: object) -> str:
        self.answers.clear()
        self.send(wire.ACT, json.dumps(action).encode())
        return self.answers.pop() if wait and self.call.until(lambda: self.answers, 25) else ""

    def ask_status(self) -> Any:
        self.last_status = None
        self.send(wire.GET_STATUS)
        return self.call.until(lambda: self.last_status, 5)

    def handle(self, kind: int, fields: bytes) -> None:
        if kind == wire.FRAME:
            stream, at = wire.split_stream(fields, 32)
            number, play_by = struct.unpack_from("<I21xq", fields, at)
            if wire.clock() <= play_by:
                self.played[fields[:32], stream][number] = now()
        elif kind == wire.MISSED:
            stream, at = wire.split_stream(fields, 32)
            self.missed[fields[:32], stream].append(struct.unpack_from("<II", fields, at))
        elif kind == wire.PUBLISHED:
            stream, at = wire.split_stream(fields)
            self.call.sent[self.id, stream][int.from_bytes(fields[at:], "little")] = self.handed.popleft()
        elif kind == wire.REFUSED:
            if fields[0] == wire.PUBLISH:
                self.handed.popleft()
            if fields[0] == wire.ACT:
                self.answers.append("refused: " + fields[1:].decode())
            self.refusals[fields[0], fields[1:].decode()] += 1
        elif kind == wire.WELCOME:
            self.id, video = fields[2:34], int.from_bytes(fields[42:46], "little")
            self.streams = [(self.id, video), (self.id, video | 1), (self.id, 1 << 32 | video >> 1)]
            self.call.names[self.id] = self.n
        elif kind == wire.TARGET:
            self.target = int.from_bytes(fields, "little")
        elif kind in (wire.KEY_WANTED, wire.SMALL_KEY_WANTED):
            self.keys_wanted.add(VIDEO if kind == wire.KEY_WANTED else THUMBNAIL)
        elif kind == MOST_FPS:
            self.most_fps = fields[0]
        elif kind == wire.STATUS:
            self.last_status = json.loads(fields)
        elif kind == wire.DONE:
            self.answers.append("done")
        elif kind == wire.MEETING:
            self.state = json.loads(fields)

"""Clients that speak and listen in the background, through restarts of their nodes."""
import array
import contextlib
import functools
import random
import struct
import subprocess
import threading
import time

import wire
from room import Room

HERTZ, FRAME_BYTES = 1900, 80
ADMITTED, WAITING, LOCKED_OUT, REMOVED = 1, 2, 3, 4


@functools.cache
def note() -> list[bytes]:
    """Opus frames of 20 ms."""
    command = f"ffmpeg -v error -f lavfi -i sine={HERTZ}:d=4 -c:a libopus -vbr off -b:a 32k -map 0 -f data -"
    data = subprocess.run(command.split(), capture_output=True, check=True).stdout
    return [data[at:at + FRAME_BYTES] for at in range(10 * FRAME_BYTES, 190 * FRAME_BYTES, FRAME_BYTES)]


def hum(r: Room, node: str, source: str = f"sine={HERTZ}") -> None:
    """That member's microphone sends one note, through `publish` and ffmpeg."""
    r[node].spawn("publish.log", "publish", "--opus", "5006")
    command = f"ffmpeg -v error -re -f lavfi -i {source} -t 1190 -c:a libopus -b:a 32k -f rtp rtp://127.0.0.1:5006"
    r.launch("ffmpeg.log", *command.split())


def seconds_of_sound(recording: str) -> float:
    command = f"ffmpeg -v error -i {recording} -ar 8000 -f s16le -"
    sound = array.array("h", subprocess.run(command.split(), stdin=subprocess.DEVNULL, capture_output=True).stdout)
    return sum(max(sound[at:at + 800]) > 1000 for at in range(0, len(sound) - 800, 800)) / 10


class Listener:
    def __init__(self, r: Room, node: str) -> None:
        self.node, self.over, self.frames = node, threading.Event(), note()
        self.heard: list[tuple[float, str, bytes]] = []
        r.afterwards.callback(self.over.set)
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        while not self.over.wait(0.01):
            with contextlib.suppress(OSError), wire.Link(f"{self.node}/api.sock") as link:
                self.begin(link)
                while not self.over.wait(0.02 - time.monotonic() % 0.02):
                    self.tick(link, self.frames[int(time.monotonic() * 50) % len(self.frames)])
                    link.flush()
                    with contextlib.suppress(BlockingIOError):
                        link.read()
                    for kind, fields in link.notices():
                        self.handle(kind, fields)

    def begin(self, link: wire.Link) -> None:
        link.send(wire.WATCH, b"\0")

    def tick(self, link: wire.Link, frame: bytes) -> None:
        pass

    def handle(self, kind: int, fields: bytes) -> None:
        if kind == wire.FRAME:
            self.heard.append((time.monotonic(), fields[:32].hex(), fields[69:]))

    def since(self, moment: float) -> set[str]:
        return {source for at, source, _ in list(self.heard) if at >= moment}

    def count(self, who: str, since: float) -> int:
        return sum(at >= since and source == who for at, source, _ in list(self.heard))

    def count_for(self, who: str, seconds: float) -> int:
        began = time.monotonic()
        time.sleep(seconds)
        return self.count(who, began)

    def lately(self) -> set[str]:
        return self.since(time.monotonic() - 2)


class Speaker(Listener):
    def __init__(self, r: Room, node: str, level: int = 20) -> None:
        self.id, self.level = r.view(node)["people"][0]["id"], level
        super().__init__(r, node)

    def begin(self, link: wire.Link) -> None:
        link.send(wire.SET_MICROPHONE, b"\1")

    def tick(self, link: wire.Link, frame: bytes) -> None:
        link.send(wire.SET_LEVEL, bytes([self.level]))
        link.send(wire.PUBLISH, struct.pack("<B?BBHqq", wire.SPEECH, True, 0, 3, 0, 0, wire.clock()) + frame)


class Guest(Listener):
    """Somebody whom a bridge brings in, and who talks on whatever it is told."""

    def __init__(self, r: Room, node: str, name: str, level: int = 20) -> None:
        self.name, self.level, self.id, self.standing, self.told_in_at = name, level, "", 0, 0.0
        super().__init__(r, node)

    def begin(self, link: wire.Link) -> None:
        link.send(wire.SET_GUEST, bytes(4) + random.Random(self.name).randbytes(32) + b"\1" + self.name.encode())

    def tick(self, link: wire.Link, frame: bytes) -> None:
        link.send(wire.GUEST_SPEECH, struct.pack("<IBq", 0, self.level, wire.clock()) + frame)

    def handle(self, kind: int, fields: bytes) -> None:
        if kind == wire.GUEST:
            self.id, self.standing = fields[4:36].hex(), fields[36]
            if self.standing == ADMITTED:
                self.told_in_at = time.monotonic()

"""Speech between two nodes, by which to see whether anything holds frames up. The bytes are in docs/api.md."""

import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

HELLO, SET_MICROPHONE, PUBLISH, WATCH, SET_SPEECH_LEVEL = 1, 3, 4, 5, 19
FRAME, MISSED = 4, 5
SPEECH, OPUS = 1, 3
SILENCE = b"\xf8\xff\xfe"
GAP_S = 0.02
SENT_AT = 54  # where a frame has it
DEADLINE_MS = 150.0


def now_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


class Talker:
    """A client that talks without a pause, and notes how old each frame is that it hears."""

    def __init__(self, state: Path) -> None:
        self.ages_ms: list[float] = []
        self.node = socket.socket(socket.AF_UNIX)
        self.node.connect(str(state / "api.sock"))
        self.send(struct.pack("<BH", HELLO, 1))
        self.send(struct.pack("<B?", WATCH, False))
        self.send(struct.pack("<B?", SET_MICROPHONE, True))
        for job in (self.talk, self.listen):
            threading.Thread(target=job, daemon=True).start()

    def send(self, request: bytes) -> None:
        self.node.sendall(struct.pack("<I", len(request)) + request)

    def notices(self) -> Iterator[bytes]:
        with self.node.makefile("rb") as stream, suppress(OSError):
            while notice := stream.read(int.from_bytes(stream.read(4), "little")):
                yield notice

    def talk(self) -> None:
        with suppress(OSError):
            while True:
                self.send(struct.pack("<BB", SET_SPEECH_LEVEL, 30))
                self.send(struct.pack("<BB?BBHqq", PUBLISH, SPEECH, True, 0, OPUS, 0, 0, now_us()) + SILENCE)
                time.sleep(GAP_S - time.monotonic() % GAP_S)

    def listen(self) -> None:
        """A frame that is missed counts as old as the deadline, unless it was before the first."""
        for notice in self.notices():
            if notice[0] == FRAME:
                self.ages_ms.append((now_us() - struct.unpack_from("<q", notice, SENT_AT)[0]) / 1000)
            elif notice[0] == MISSED and self.ages_ms:
                first, last = struct.unpack("<II", notice[-8:])
                self.ages_ms += [DEADLINE_MS] * (last - first + 1)

"""One application beside one node. It follows the node through restarts, and records all that it sends and gets."""
import collections
import json
import random
import select
import struct
import time

import api
import cast
import clocks
from api import MS, SECOND, SPEECH, VIDEO, now
from record import Log

TICK = 10 * MS
PERIOD = {VIDEO: SECOND // 30, SPEECH: 20 * MS}


class Session:
    """One connection. The roles are `main` and `stalled` (watch all), `switcher`, `listener` (speech) and `idle`."""

    def __init__(self, link, node, role, log, rng, even):
        self.link, self.role, self.log, self.rng, self.even = link, role, log, rng, even
        self.ahead = clocks.ahead(node)
        self.unsent = bytearray()
        self.unanswered = collections.deque()
        self.target_kbps, self.frames_since_key, self.key_wanted = 0, 0, True
        self.timers = {self.tick: now()}
        _, own_id, deadline, _, _ = struct.unpack("<H32sqII", link.welcome)
        log.write("welcome", own_id[:8].hex(), deadline)
        link.socket.setblocking(False)
        if role == "switcher":
            self.timers[self.ask_for_members] = now()
        elif role != "idle":
            self.watch(role != "listener", [])
        if role == "main" and node in cast.CAMERAS:
            self.send(api.SET_CAMERA, struct.pack("<?II", True, cast.FLOOR_KBPS, cast.CEILING_KBPS))
            self.timers[self.film] = now()
        if role == "main" and node in cast.SPEAKERS:
            self.send(api.SET_MICROPHONE, b"\1")
            self.timers[self.speak] = now()

    def send(self, kind, fields=b""):
        self.unsent += api.message(kind, fields)

    def watch(self, everything, ids):
        """The answer to get_clock marks the point in the stream from which the watch is in force."""
        self.log.write("watch", everything, [source[:8].hex() for source in ids])
        self.send(api.WATCH, bytes([everything]) + b"".join(ids))
        self.send(api.GET_CLOCK)

    def publish(self, track, info, size):
        data = cast.MARKER + self.rng.randbytes(size)
        digest, handed_at = api.digest(info, data), now()
        self.send(api.PUBLISH, api.publication(track, info, handed_at + self.ahead, data))
        self.unanswered.append(digest)
        self.log.write("sent", track, digest, len(data), at=handed_at)

    # Each timer returns the time until it is next due.
    def tick(self):
        return TICK

    def ask_for_members(self):
        self.send(api.GET_MEMBERS)
        return 3 * SECOND

    def speak(self):
        self.publish(SPEECH, api.frame_info(key=True), 64)
        return PERIOD[SPEECH]

    def film(self):
        if self.target_kbps:
            key = self.key_wanted or self.frames_since_key >= 90
            self.key_wanted, self.frames_since_key = False, 0 if key else self.frames_since_key + 1
            layer = self.frames_since_key % 2
            size = self.target_kbps * 125 / 30 * (4 if key else self.rng.uniform(0.5, 1.4))
            if self.even() and not key:
                size = cast.EVEN_FRAME_BYTES
            self.publish(VIDEO, api.frame_info(key, layer, 0 if key else 2 - layer), int(size))
        return PERIOD[VIDEO]

    def handle(self, kind, fields):
        if kind == api.FRAME:
            stream, rest = api.split_stream(fields[32:])
            number, info, sent_at, play_by = struct.unpack_from("<I13sqq", rest)
            self.log.write("frame", fields[:8].hex(), stream, number, api.digest(info, rest[33:]),
                           sent_at - self.ahead, play_by - self.ahead)
        elif kind == api.MISSED:
            stream, rest = api.split_stream(fields[32:])
            self.log.write("missed", fields[:8].hex(), stream, *struct.unpack("<II", rest))
        elif kind == api.PUBLISHED:
            stream, rest = api.split_stream(fields)
            self.log.write("published", stream, *struct.unpack("<I", rest), self.unanswered.popleft())
        elif kind == api.REFUSED:
            frame = self.unanswered.popleft() if fields[0] == api.PUBLISH else None
            self.log.write("refused", fields[0], fields[1:].decode(), frame)
        elif kind == api.TARGET:
            self.target_kbps = int.from_bytes(fields, "little")
            self.log.write("target", self.target_kbps)
        elif kind == api.KEY_FRAME_WANTED:
            self.key_wanted = True
        elif kind == api.CLOCK:
            self.log.write("clock", struct.unpack("<q", fields)[0] - self.ahead)
        elif kind == api.MEMBERS:
            cameras = [bytes.fromhex(member["id"]) for member in json.loads(fields) if member["camera"]]
            self.watch(False, self.rng.sample(cameras, min(3, len(cameras))))

    def step(self):
        for timer, due in self.timers.items():
            if now() >= due:
                self.log.lag(now() - due)
                self.timers[timer] = max(due + timer(), now())
        wait = max(0, min(self.timers.values()) - now()) / SECOND
        line = [self.link.socket]
        readable, writable, _ = select.select(line, line if self.unsent else [], [], wait)
        if writable:
            del self.unsent[:self.link.socket.send(self.unsent)]
        if readable:
            self.link.fill()
            for kind, fields in self.link.notices():
                self.handle(kind, fields)


def run(kind, folder, socket_path, node, role, stalled, even, over):
    log = Log(folder / f"client-{node}-{role}.jsonl")
    rng = random.Random(f"{node} {role}")
    while not over():
        try:
            link = api.Connection(socket_path)
        except OSError:
            time.sleep(0.02)
            continue
        with link:
            session = kind(link, node, role, log, rng, even)
            try:
                while not over():
                    if stalled():
                        time.sleep(0.02)
                    else:
                        session.step()
            except ConnectionError:
                log.write("closed")
    log.close()

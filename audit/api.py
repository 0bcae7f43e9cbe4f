"""The local API, written from docs/api.md alone."""
import hashlib
import json
import socket
import struct
import time

(HELLO, SET_CAMERA, SET_MICROPHONE, PUBLISH, WATCH, REQUEST_KEY_FRAME, SET_CAP, SET_NAME,
 GET_MEMBERS, GET_STATUS, GET_INVITATION, GET_CLOCK, LEAVE) = range(1, 14)
ACT, FOLLOW_MEETING, WATCH_TILES, SET_THUMBNAIL = 14, 15, 17, 18
(WELCOME, REFUSED, PUBLISHED, FRAME, MISSED, TARGET, KEY_FRAME_WANTED, MEMBERS_CHANGED,
 MEMBERS, STATUS, INVITATION, CLOCK) = range(1, 13)
DONE, CHAT, THUMBNAIL_KEY_WANTED = 13, 15, 17
VIDEO, SPEECH, THUMBNAIL = 0, 1, 2
MS, SECOND = 1_000, 1_000_000


def now():
    """The true clock, in microseconds. The meeting's nodes run ahead of it: see clocks.py."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def message(kind, fields=b""):
    return struct.pack("<IB", len(fields) + 1, kind) + fields


def frame_info(key=False, layer=0, reference=0, age=0):
    return struct.pack("<?BBHq", key, layer, 0, reference, age)


def publication(track, info, handed_at, data):
    return bytes([track]) + info + struct.pack("<q", handed_at) + data


def split_stream(fields):
    """Returns the stream that begins these bytes, and the rest. A thumbnail's has two words, and is given bit 32."""
    if (stream := int.from_bytes(fields[:4], "little")) != 1:
        return stream, fields[4:]
    return 1 << 32 | int.from_bytes(fields[4:8], "little"), fields[8:]


def track_of(stream):
    return THUMBNAIL if stream >> 32 else stream & 1


def digest(info, data):
    """Covers the key-frame flag, layer, codec and reference as well as the bytes."""
    return hashlib.blake2b(info[:5] + data, digest_size=10).hexdigest()


class Connection:
    def __init__(self, path, greet=True):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(5)
        self.unread = bytearray()
        self.socket.connect(str(path))
        if greet:
            self.welcome = self.ask(HELLO, struct.pack("<H", 1), WELCOME)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def send(self, kind, fields=b""):
        self.socket.sendall(message(kind, fields))

    def fill(self):
        data = self.socket.recv(1 << 18)
        if not data:
            raise ConnectionResetError("the node closed the connection")
        self.unread += data

    def notices(self):
        """Yields (type, fields) for each whole message that has been read."""
        while len(self.unread) >= 4 and len(self.unread) >= (end := 4 + int.from_bytes(self.unread[:4], "little")):
            kind, fields = self.unread[4], bytes(self.unread[5:end])
            del self.unread[:end]
            yield kind, fields

    def expect(self, *kinds):
        give_up = now() + 5 * SECOND
        while now() < give_up:
            for kind, fields in self.notices():
                if kind in kinds:
                    return kind, fields
            self.fill()
        raise TimeoutError(f"no notice of type {kinds}")

    def ask(self, kind, fields, answer):
        self.send(kind, fields)
        return self.expect(answer)[1]

    def status(self):
        return json.loads(self.ask(GET_STATUS, b"", STATUS))

    def members(self):
        return json.loads(self.ask(GET_MEMBERS, b"", MEMBERS))

    def invitation(self):
        return self.ask(GET_INVITATION, b"", INVITATION).decode()

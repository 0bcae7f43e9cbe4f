"""More replayed knocks than a node can remember, at a camera with a cap, while somebody joins.

They are made with the meeting's secret, which stands for a stranger who has recorded for a few minutes.
"""

import base64
import contextlib
import hashlib
import os
import socket
import struct
import threading
import time

import wire
from room import Room, given, need, probe

KNOCKS_A_SECOND, SECONDS, FPS = 4000, 8, 30


def mac(key: bytes, message: bytes, size: int = 16) -> bytes:
    return hashlib.blake2b(message, key=key, digest_size=size).digest()


def make_knocks(r: Room) -> list[bytes]:
    """From a real one, so that the copies have its form."""
    secret, _ = wire.open_invitation(r.invite("a"))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as ear:
        ear.settimeout(15)
        ear.bind(("198.18.0.99", 7400))
        body = secret + b"\xf0\x93\x09" + bytes([4, 198, 18, 0, 99]) + struct.pack("<H", 7400)  # 150 ms, and one door
        checksum = mac(mac(bytes(32), b"invitation", 32), body)[:4]
        r.start("e", "join", "tidemesh1_" + base64.urlsafe_b64encode(body + checksum).decode().rstrip("="))
        real = ear.recv(2000)
    r.stop("e")
    key = mac(secret, b"tidemesh 1 greeting", 32)
    given(mac(key, real[:-16]) == real[-16:], "greetings are no longer sealed this way")
    bodies = (real[:2] + struct.pack("<H", salt) + real[4:-16] for salt in range(KNOCKS_A_SECOND * SECONDS))
    return [body + mac(key, body) for body in bodies]


def flood(knocks: list[bytes]) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as line:
        line.bind(("198.18.0.66", 0))
        began = time.monotonic()
        for number, knock in enumerate(knocks):
            time.sleep(max(began + number / KNOCKS_A_SECOND - time.monotonic(), 0))
            line.sendto(knock, ("198.18.0.1", 7400))


def knock_flood(r: Room) -> None:
    played: list[int] = []

    def watch() -> None:
        with contextlib.suppress(OSError):
            while True:
                played.append(viewer.expect(wire.FRAME)[0])

    def film(seconds: int) -> None:
        for _ in range(seconds * FPS):
            camera.send(wire.PUBLISH, struct.pack("<B?BBHqq", 0, True, 0, 0, 0, 0, wire.clock()) + os.urandom(1500))
            camera.flush()
            time.sleep(1 / FPS)
        time.sleep(0.3)

    r.gather("b")
    knocks, invitation = make_knocks(r), r.invite("a")
    with r.link("a") as camera, r.link("b") as viewer:
        camera.send(wire.SET_CAP, struct.pack("<?I", True, 2000))
        camera.send(wire.SET_CAMERA, struct.pack("<?II", True, 400, 400))
        viewer.send(wire.WATCH, b"\1")
        threading.Thread(target=watch, daemon=True).start()
        film(4)
        played.clear()
        threading.Thread(target=flood, args=(knocks,), daemon=True).start()
        threading.Timer(3, r.start, ("c", "join", invitation)).start()
        film(SECONDS)
    need(len(played) >= 0.99 * SECONDS * FPS, f"{len(played)} of {SECONDS * FPS} frames were played")
    with r.link("c") as newcomer:
        need(newcomer.status()["members"] == 3, "the newcomer did not get in")


probe(knock_flood)

#!/usr/bin/env python3
"""Replays more knocks than a node can remember at a camera capped at 2,000 kbit/s, and has somebody join meanwhile.

Usage, from the project's root: audit/knock_flood.py [PROGRAM]. Exits 0 if 99% of frames play and the newcomer gets in.
The knocks are made with the meeting's secret, which stands for a stranger who has recorded for a few minutes."""
import base64
import hashlib
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

import api

PROGRAM = sys.argv[1] if len(sys.argv) > 1 else "build/tidemesh"
PORT, KNOCKS_A_SECOND, SECONDS, FPS = 47450, 4000, 8, 30


def start(folder, processes, *command):
    state = f"{folder}/{len(processes)}"
    flags = ["--state", state, "--listen", f"127.0.0.1:{PORT + len(processes)}", "--no-port-mapping", "--no-page"]
    processes.append(subprocess.Popen([PROGRAM, *command, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    for _ in range(100):
        try:
            return [api.Connection(f"{state}/api.sock") for _ in range(2)]
        except OSError:
            time.sleep(0.05)
    sys.exit("a node did not start")


def record_a_knock(folder, processes, invitation):
    """A real one, so that the copies have its form."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as ear:
        ear.bind(("127.0.0.1", PORT + 9))
        body = decoded(invitation)[:35] + bytes([4, 127, 0, 0, 1]) + struct.pack("<H", PORT + 9)
        checksum = mac(hashlib.blake2b(b"invitation", key=bytes(32), digest_size=32).digest(), body)[:4]
        start(folder, processes, "join", "tidemesh1_" + base64.urlsafe_b64encode(body + checksum).decode().rstrip("="))
        knock = ear.recv(2000)
    processes[-1].kill()
    return knock


def decoded(invitation):
    return base64.urlsafe_b64decode(invitation.removeprefix("tidemesh1_") + "==")


def mac(key, message):
    return hashlib.blake2b(message, key=key, digest_size=16).digest()


def flood(knocks, answers):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as lair:
        lair.bind(("127.0.0.66", 0))
        began = time.monotonic()
        for number, knock in enumerate(knocks):
            time.sleep(max(began + number / KNOCKS_A_SECOND - time.monotonic(), 0))
            lair.sendto(knock, ("127.0.0.1", PORT))
            try:
                answers.append(lair.recv(200, socket.MSG_DONTWAIT))
            except BlockingIOError:
                pass


def watch(viewer, played):
    viewer.socket.settimeout(None)
    try:
        while True:
            viewer.fill()
            played.extend(kind for kind, _ in viewer.notices() if kind == api.FRAME)
    except OSError:
        pass


def film(camera, seconds):
    for _ in range(seconds * FPS):
        camera.send(api.PUBLISH, api.publication(0, api.frame_info(True), api.now(), os.urandom(1500)))
        time.sleep(1 / FPS)
    time.sleep(0.3)


def main(folder, processes):
    host, camera = start(folder, processes, "host", "--cap-kbps", "2000")
    invitation = host.invitation()
    real = record_a_knock(folder, processes, invitation)
    key = hashlib.blake2b(b"tidemesh 1 greeting", key=decoded(invitation)[:32], digest_size=32).digest()
    assert mac(key, real[:-16]) == real[-16:], "greetings are no longer sealed this way"
    bodies = (real[:2] + struct.pack("<H", salt) + real[4:-16] for salt in range(KNOCKS_A_SECOND * SECONDS))
    knocks = [body + mac(key, body) for body in bodies]

    viewer, _ = start(folder, processes, "join", invitation)
    viewer.send(api.WATCH, b"\1")
    camera.send(api.SET_CAMERA, struct.pack("<?II", True, 400, 400))
    played, answers, newcomers = [], [], []
    threading.Thread(target=watch, args=(viewer, played), daemon=True).start()
    film(camera, 4)
    played.clear()
    threading.Thread(target=flood, args=(knocks, answers), daemon=True).start()
    threading.Timer(3, lambda: newcomers.extend(start(folder, processes, "join", invitation))).start()
    film(camera, SECONDS)
    joined = newcomers[0].status()["members"] == 3
    print(f"played {len(played)}/{SECONDS * FPS}; answers {len(answers) / SECONDS:.0f}/s; newcomer got in: {joined}")
    return joined and len(played) >= 0.99 * SECONDS * FPS


if __name__ == "__main__":
    running = []
    with tempfile.TemporaryDirectory() as scratch:
        try:
            sys.exit(0 if main(scratch, running) else 1)
        finally:
            for process in running:
                process.kill()
                process.wait()

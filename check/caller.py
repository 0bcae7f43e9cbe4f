"""A SIP provider with one caller, on loopback. The caller notes whenever it hears the note of voices.py."""
import cmath
import contextlib
import itertools
import math
import queue
import re
import socket
import struct
import threading
import time

from room import Room, given, soon
from voices import HERTZ

NUMBER, SAMPLES = "+15550100789", 160
OFFER = ("v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n"
         "m=audio 6000 RTP/AVP 0 101\r\na=rtpmap:101 telephone-event/8000\r\n")
MU_LAW = [(((~code & 15) * 8 + 132 << (~code >> 4 & 7)) - 132) * (1 if code & 128 else -1) for code in range(256)]
TURNS = [cmath.exp(2j * math.pi * HERTZ * at / 8000) for at in range(SAMPLES)]
HUM = bytes([0xB0] * 8 + [0x30] * 8) * 10


def is_note(sound: bytes) -> bool:
    samples = [MU_LAW[code] for code in sound]
    energy = sum(sample * sample for sample in samples)
    of_note = 2 * abs(sum(sample * turn for sample, turn in zip(samples, TURNS))) ** 2 / SAMPLES
    return energy > 100 ** 2 * SAMPLES and of_note > 0.8 * energy


class Caller:
    def __init__(self, r: Room, node: str) -> None:
        self.sip, self.rtp = (r.afterwards.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        for own, port in ((self.sip, 5060), (self.rtp, 6000)):
            own.bind(("127.0.0.1", port))
            own.setblocking(False)
        self.contact, self.port, self.heard_at, self.over = "", 0, 0.0, threading.Event()
        self.keys: queue.Queue[int] = queue.Queue()
        (thread := threading.Thread(target=self.run, daemon=True)).start()
        r.afterwards.callback(thread.join)
        r.afterwards.callback(self.over.set)
        r.spawn(node, "phone", "100@127.0.0.1", "--transport", "udp", "--sip-address", "127.0.0.1:5070",
                env=r.environment | {"TIDEMESH_SIP_PASSWORD": "unused"})
        given(soon(lambda: self.contact), "the bridge does not register")
        self.request("INVITE", "To: <sip:100@127.0.0.1>", OFFER)
        given(soon(lambda: self.port), "the bridge does not answer")

    def press(self, keys: str) -> None:
        for key in re.findall(r"[\d*]", keys):
            self.keys.put("0123456789*".index(key))

    def hears(self, seconds: float) -> bool:
        began = time.monotonic()
        return soon(lambda: self.heard_at > began, seconds)

    def send(self, lines: list[str], body: str = "") -> None:
        self.sip.sendto("\r\n".join([*lines, f"Content-Length: {len(body)}", "", body]).encode(), ("127.0.0.1", 5070))

    def request(self, method: str, to: str, body: str = "") -> None:
        self.send([f"{method} {self.contact} SIP/2.0", f"Via: SIP/2.0/UDP 127.0.0.1:5060;branch=z9hG4bK{method}",
                   f"From: <sip:{NUMBER}@127.0.0.1>;tag=1", to, "Call-ID: call", f"CSeq: 1 {method}",
                   "Contact: <sip:caller@127.0.0.1:5060>", "Max-Forwards: 70", "Content-Type: application/sdp"], body)

    def take(self, message: str) -> None:
        headers = lambda names: re.findall(rf"^(?:{names}):[^\r]*", message, re.M)
        if not message.startswith("SIP/"):
            self.send(["SIP/2.0 200 OK", *headers("Via|From|To|Call-ID|CSeq|Contact")])
            if message.startswith("REGISTER"):
                self.contact = re.findall("<(.*?)>", headers("Contact")[0])[0]
        elif ports := re.findall(r"m=audio (\d+)", message):
            self.request("ACK", headers("To")[0])
            self.port = int(ports[0])

    def run(self) -> None:
        numbers = itertools.count()
        for tick in itertools.count():
            if self.over.wait(0.02 - time.monotonic() % 0.02):
                return
            with contextlib.suppress(BlockingIOError):
                self.take(self.sip.recv(9000).decode())
            with contextlib.suppress(BlockingIOError):
                while packet := self.rtp.recv(2000):
                    if is_note(packet[12:]):
                        self.heard_at = time.monotonic()
            packets = [(0, HUM)] if self.port else []
            if tick % 10 == 0 and not self.keys.empty():
                key = self.keys.get()
                packets += [(101, struct.pack(">BBH", key, end, SAMPLES)) for end in (0, 128)]
            for kind, data in packets:
                header = struct.pack(">BBHII", 128, kind, next(numbers) % 65536, tick * SAMPLES, 1)
                self.rtp.sendto(header + data, ("127.0.0.1", self.port))

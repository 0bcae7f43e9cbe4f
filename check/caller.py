"""A SIP provider on loopback, and telephones that call the bridge through it. Each keeps the sound that it is sent."""
from __future__ import annotations

import cmath
import contextlib
import itertools
import math
import os
import queue
import random
import re
import socket
import ssl
import struct
import threading
import time
import urllib.parse
from collections.abc import Sequence
from pathlib import Path

from basics import background, given, sh, soon, text_of
from member import Member
from room import Room
from voices import HERTZ

Stream = socket.socket
NUMBER, SAMPLES = "+15550100789", 160
MU_LAW = [(((~code & 15) * 8 + 132 << (~code >> 4 & 7)) - 132) * (1 if code & 128 else -1) for code in range(256)]


def to_mu_law(sample: float) -> int:
    size = min(abs(int(sample)), 32635) + 132
    step = size.bit_length() - 8
    return 255 ^ ((128 if sample < 0 else 0) | step << 4 | size >> (step + 3) & 15)


HUM = bytes(to_mu_law(3000 * math.sin(2 * math.pi * 500 * at / 8000)) for at in range(SAMPLES))
TURNS = [cmath.exp(2j * math.pi * HERTZ * at / 8000) for at in range(SAMPLES)]


def loudness(samples: Sequence[int]) -> tuple[float, float]:
    """That of 20 ms of sound, and that of the note of voices.py in it. Full scale is 1."""
    of_note = abs(sum(sample * turn for sample, turn in zip(samples, TURNS))) * 2 ** 0.5 / SAMPLES
    return math.sqrt(sum(sample * sample for sample in samples) / SAMPLES) / 32768, of_note / 32768


def headers(message: str, names: str) -> list[str]:
    return re.findall(rf"^(?:{names}):[^\r]*", message, re.M)


class Provider:
    """Starts a bridge at that member, takes its registration, and carries the calls of `Line`."""

    def __init__(self, gate: Member, transport: str = "udp") -> None:
        self.r, self.contact, self.transport, self.over = gate.room, "", transport, threading.Event()
        self.lines: dict[str, Line] = {}
        self.stream: socket.socket | None = None
        self.socket = socket.socket(type=socket.SOCK_DGRAM if transport == "udp" else socket.SOCK_STREAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(("127.0.0.1", 5060))
        account = self.use_tls() if transport == "tls" else "100@127.0.0.1"
        self.r.afterwards.callback(self.close)
        background(self.serve)
        with open("phone.log", "a") as log:
            self.bridge = gate.spawn(
                "phone.out", "phone", account, "--transport", transport, "--sip-address", "127.0.0.1:5070", stderr=log,
                env=self.r.environment | {"TIDEMESH_SIP_PASSWORD": "unused", "SSL_CERT_FILE": "provider.pem"})
        has_pin = lambda: "PIN" in text_of("phone.out") + text_of("phone.log")
        given(soon(lambda: self.contact and has_pin(), 20), "the bridge does not register")

    def close(self) -> None:
        self.over.set()
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()

    def use_tls(self) -> str:
        """Makes a certificate, and a name server for which every name is loopback. Returns the account."""
        sh("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=sip.test -addext subjectAltName=DNS:sip.test "
           "-keyout provider.key -out provider.pem && echo nameserver 127.0.0.1 >resolv.conf && "
           "mount --bind resolv.conf /etc/resolv.conf")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain("provider.pem", "provider.key")
        self.socket = context.wrap_socket(self.socket, server_side=True)
        names = socket.socket(type=socket.SOCK_DGRAM)
        names.bind(("127.0.0.1", 53))

        def answer() -> None:
            while True:
                query, asker = names.recvfrom(600)
                record = bytes.fromhex("c00c000100010000003c00047f000001") if query[-3] == 1 else b""
                names.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, bool(record), 0, 0) + query[12:] + record, asker)
        background(answer)
        return "100@sip.test:5060"

    def serve(self) -> None:
        with contextlib.suppress(OSError):
            while self.transport == "udp" and (message := self.socket.recv(9000)):
                self.take(message.decode(), None)
            self.socket.listen()
            while True:
                stream = self.socket.accept()[0]
                self.stream = self.stream or stream
                background(self.read, stream)

    def read(self, stream: Stream) -> None:
        head = ""
        with contextlib.suppress(OSError), stream.makefile("rb") as reader:
            while line := reader.readline().decode():
                head += line
                if line == "\r\n":
                    if length := re.search(r"Content-Length: *(\d+)", head):
                        self.take(head + reader.read(int(length[1])).decode(), stream)
                    head = ""

    def send(self, lines: list[str], body: str = "", stream: Stream | None = None) -> None:
        data = "\r\n".join([*lines, f"Content-Length: {len(body)}", "", body]).encode()
        if stream := stream or self.stream:
            stream.sendall(data)
        else:
            self.socket.sendto(data, ("127.0.0.1", 5070))

    def take(self, message: str, stream: Stream | None) -> None:
        if line := self.lines.get(headers(message, "Call-ID")[0].split()[1]):
            return line.take(message, stream)
        if not message.startswith("SIP/"):
            self.send(["SIP/2.0 200 OK", *headers(message, "Via|From|To|Call-ID|CSeq|Contact")], stream=stream)
        if message.startswith("REGISTER") and "expires=0" not in message:
            self.contact = re.findall("<(.*?)>", headers(message, "Contact")[0])[0]


class Telephone:
    heard: bytearray

    def press(self, keys: str) -> None:
        raise NotImplementedError

    def come_in(self, chair: Member, name: str) -> str:
        """Keys the PIN in, and returns the caller's id."""
        self.press(chair.pin())
        return given(soon(lambda: chair.find(name)), f"{name} does not get in")["id"]

    def mark(self) -> int:
        return len(self.heard)

    def since(self, mark: int) -> tuple[float, float]:
        """How many seconds of the meeting's note, and how many of anything else, such as the bridge's voice."""
        samples = [MU_LAW[code] for code in self.heard[mark:]]
        parts = [loudness(samples[at:at + SAMPLES]) for at in range(0, len(samples) - SAMPLES, SAMPLES)]
        note = sum(loud > 0.005 and of_note > 0.8 * loud for loud, of_note in parts)
        return note / 50, (sum(loud > 0.005 for loud, _ in parts) - note) / 50

    def listen(self, seconds: float) -> tuple[float, float]:
        mark = self.mark()
        time.sleep(seconds)
        return self.since(mark)


class Softphone(Telephone):
    """baresip. It hums, and dials the address that the bridge has registered."""
    ports = itertools.count(8004, 4)

    def __init__(self, provider: Provider, number: str) -> None:
        self.port, self.heard = next(self.ports), bytearray()
        self.low, folder = 10000 + (self.port - 8000) * 25, os.path.abspath(f"phone{self.port}")
        os.mkdir(folder)
        background(self.tap)
        Path(folder, "config").write_text("\n".join([
            f"sip_listen 127.0.0.1:{self.port + 1}", f"http_listen 127.0.0.1:{self.port}", "net_interface 127.0.0.1",
            f"rtp_ports {self.low}-{self.low + 90}", "audio_source ausine,440", "ausrc_srate 48000", "ausrc_channels 2",
            "audio_player aubridge,nowhere", "module_path /usr/lib/baresip/modules",
            *(f"module {each}.so" for each in "g711 ausine aubridge httpd account menu".split()), ""]))
        Path(folder, "accounts").write_text(
            f"<sip:{number}@127.0.0.1;transport={provider.transport}>;regint=0;audio_codecs=PCMU\n")
        self.process = provider.r.launch(f"{folder}/log", "baresip", "-4", "-f", folder)
        given(soon(lambda: "is ready" in text_of(f"{folder}/log")), "baresip does not start")
        self.command("dial " + provider.contact)
        given(soon(lambda: "Call established" in text_of(f"{folder}/log")), "the bridge does not answer")

    def command(self, words: str) -> None:
        query = urllib.parse.quote("/" + words, safe="")
        with socket.create_connection(("127.0.0.1", self.port), 5) as link:
            link.sendall(f"GET /raw/?{query} HTTP/1.1\r\nHost: here\r\n\r\n".encode())
            link.recv(9000)

    def press(self, keys: str) -> None:
        for key in keys:
            self.command("sndcode " + key)
            time.sleep(0.25)

    def tap(self) -> None:
        raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
        while packet := raw.recv(2000):
            if 0 <= int.from_bytes(packet[22:24], "big") - self.low < 100 and len(packet) == 200:
                self.heard += packet[40:]


class Line(Telephone):
    """One call that comes from the provider itself, in G.711."""
    PROFILE = "RTP/AVP"

    def __init__(self, provider: Provider, number: str, formats: str = "0 101",
                 attributes: Sequence[str] = ("rtpmap:101 telephone-event/8000",)) -> None:
        self.provider, self.number, self.id = provider, number, f"call{random.getrandbits(32)}"
        self.rtp = socket.socket(type=socket.SOCK_DGRAM)
        self.rtp.bind(("127.0.0.1", 0))
        self.rtp.setblocking(False)
        self.media = "\r\na=".join([f"m=audio {self.rtp.getsockname()[1]} {self.PROFILE} {formats}", *attributes])
        self.to, self.cseq, self.version, self.port, self.heard = "To: <sip:100@127.0.0.1>", 0, 0, 0, bytearray()
        self.contact = f"Contact: <sip:caller@127.0.0.1:5060;transport={provider.transport}>"
        self.answers: queue.Queue[str] = queue.Queue()
        self.script: queue.Queue[tuple[int, int, bytes]] = queue.Queue()  # payload type, age in packets, payload
        self.ended, self.reply, self.sound, self.source = False, "200 OK", HUM, random.getrandbits(32)
        provider.lines[self.id] = self
        given(self.invite(self.media) == 200, "the bridge does not answer")
        background(self.run)

    def sdp(self, media: str) -> str:
        self.version += 1
        return f"v=0\r\no=- 1 {self.version} IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n{media}\r\n"

    def request(self, method: str, body: str = "", kind: str = "application/sdp", branch: str = "") -> str:
        self.cseq += method != "ACK"
        self.provider.send([
            f"{method} {self.provider.contact} SIP/2.0",
            f"Via: SIP/2.0/{self.provider.transport.upper()} 127.0.0.1:5060;"
            f"branch=z9hG4bK{self.id}.{self.cseq}{branch}",
            f"From: <sip:{self.number}@127.0.0.1>;tag=1", self.to, f"Call-ID: {self.id}", f"CSeq: {self.cseq} {method}",
            self.contact, "Max-Forwards: 70", *[f"Content-Type: {kind}"] * bool(body)], body)
        return "" if method == "ACK" else self.answers.get(timeout=10)

    def invite(self, media: str) -> int:
        self.answer = self.request("INVITE", self.sdp(media))
        self.to, code = headers(self.answer, "To")[0], int(self.answer.split()[1])
        self.request("ACK", branch="a" if code == 200 else "")
        if code == 200:
            self.port = int(re.findall(r"m=audio (\d+)", self.answer)[0])
        return code

    def hang_up(self) -> None:
        self.request("BYE")
        self.ended = True

    def take(self, message: str, stream: Stream | None) -> None:
        if message.startswith("SIP/"):
            if int(message.split()[1]) >= 200:
                self.answers.put(message)
            return
        answer = ["SIP/2.0 " + self.reply, *headers(message, "Via|From|To|Call-ID|CSeq")]
        self.ended |= message.startswith("BYE")
        if message.startswith("INVITE") and self.reply == "200 OK":
            self.provider.send([*answer, self.contact, "Content-Type: application/sdp"], self.sdp(self.media), stream)
        elif not message.startswith("ACK"):
            self.provider.send(answer, stream=stream)

    def queue_key(self, key: str) -> None:
        """An RTP event of 100 ms."""
        for step in range(7):
            event = "0123456789*#".index(key), 10 | (128 if step >= 4 else 0), SAMPLES * min(step + 1, 5)
            self.script.put((101, step, struct.pack(">BBH", *event)))

    def press(self, keys: str) -> None:
        for key in keys:
            self.queue_key(key)
            time.sleep(0.26)

    def press_by_info(self, key: str) -> None:
        self.request("INFO", f"Signal={key}\r\nDuration=160\r\n", "application/dtmf-relay")

    def run(self) -> None:
        number, began = random.getrandbits(14), time.monotonic()
        for tick in itertools.count():
            if self.provider.over.wait(began + tick * 0.02 - time.monotonic()):
                return
            with contextlib.suppress(OSError):
                while True:
                    self.heard += self.unwrap(self.rtp.recv(2000))
            kind, age, data = (0, 0, self.sound) if self.script.empty() else self.script.get()
            if data and not self.ended:
                number += 1
                head = struct.pack(">BBHII", 128, kind, number % 65536, (tick - age) * SAMPLES, self.source)
                self.rtp.sendto(self.wrap(head, data), ("127.0.0.1", self.port))

    def wrap(self, head: bytes, data: bytes) -> bytes:
        return head + data

    def unwrap(self, packet: bytes) -> bytes:
        return packet[12:]


class Caller(Line):
    """The only caller of a bridge. It notes when it last heard the meeting, and does not wait for its keys to go."""

    def __init__(self, r: Room, node: str) -> None:
        self.heard_at = 0.0
        super().__init__(Provider(r[node]), NUMBER)

    def press(self, keys: str) -> None:
        for key in re.findall(r"[\d*]", keys):
            self.queue_key(key)
            for _ in range(3):
                self.script.put((0, 0, HUM))

    def hears(self, seconds: float) -> bool:
        began = time.monotonic()
        return soon(lambda: self.heard_at > began, seconds)

    def unwrap(self, packet: bytes) -> bytes:
        loud, of_note = loudness([MU_LAW[code] for code in packet[12:]])
        if loud > 100 / 32768 and of_note ** 2 > 0.8 * loud ** 2:
            self.heard_at = time.monotonic()
        return packet[12:]


def meeting_with_bridge(r: Room, transport: str = "udp") -> tuple[Member, Member, Provider]:
    chair, gate = r.convene(["chair", "gate"])
    return chair, gate, Provider(gate, transport)

"""A call by TLS and SRTP, as by default. It needs Python's `cryptography`.
moved     Once the bridge's sequence numbers have wrapped, the provider moves the call to another media server,
          with a new port
          and key. That server is ffmpeg. This takes about 13 minutes. In the control the call is moved at once.
sources   The provider's sound changes its SSRC nine times, as at holds and announcements. In the control, five
          times.
"""

import array
import base64
import hmac
import os
import random
import re
import struct
import subprocess
import time

from basics import given, soon
from caller import Line, loudness, meeting_with_bridge
from voices import Listener, hum


def stream_of(key, start, count):
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    return Cipher(algorithms.AES(key), modes.CTR((start << 16).to_bytes(16, "big"))).encryptor().update(bytes(count))


class Keys:
    """One direction of RFC 3711, with AES_CM_128_HMAC_SHA1_80."""

    def __init__(self, master):
        self.text, self.wraps, self.last = base64.b64encode(master).decode(), 0, 0
        salt = int.from_bytes(master[16:], "big")
        self.key, self.tag_key, self.salt = (
            stream_of(master[:16], salt ^ label << 48, size) for label, size in enumerate((16, 20, 14))
        )

    def cipher(self, head, data):
        number, source = struct.unpack(">2xH4xI", head)
        self.wraps, self.last = self.wraps + (number < self.last - 32768), number
        start = int.from_bytes(self.salt, "big") ^ source << 48 ^ (self.wraps << 16 | number)
        return bytes(a ^ b for a, b in zip(data, stream_of(self.key, start, len(data))))

    def tag(self, packet):
        return hmac.digest(self.tag_key, packet + self.wraps.to_bytes(4, "big"), "sha1")[:10]

    def attribute(self):
        return "crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + self.text


class SecureLine(Line):
    PROFILE = "RTP/SAVP"

    def __init__(self, provider, number):
        self.own, self.other = Keys(os.urandom(30)), None
        super().__init__(provider, number, attributes=("rtpmap:101 telephone-event/8000", self.own.attribute()))
        self.other = self.bridges_keys()

    def bridges_keys(self):
        return Keys(base64.b64decode(re.search(r"inline:(\S{40})", self.answer)[1]))

    def wrap(self, head, data):
        keys = self.own
        packet = head + keys.cipher(head, data)
        return packet + keys.tag(packet)

    def unwrap(self, packet):
        plain = self.other and self.other.cipher(packet[:12], packet[12:-10])
        return plain if plain and self.other.tag(packet[:-10]) == packet[-10:] else b""


def story(r, control, *variant):
    chair, gate, provider = meeting_with_bridge(r, "tls")
    hum(r, "chair")
    ear, waits = Listener(r, "chair"), "sources" not in variant and not control
    for _ in range(80):  # any call wraps within 22 minutes; this only picks one that does so soon
        line = SecureLine(provider, "15550100789")
        time.sleep(0.2)
        if not waits or line.other.last > 29000:
            break
        line.hang_up()
    who = line.come_in(chair, "Tel. *789")
    time.sleep(12)
    given(line.listen(2)[0] > 1 and ear.count_for(who, 2) > 50, "the call does not work")
    if "sources" in variant:
        counts = []
        for _ in range(5 if control else 9):
            line.source = random.getrandbits(32)
            time.sleep(0.5)
            counts.append(ear.count_for(who, 1))
        later = ear.count_for(who, 5 if control else 70)
        return (
            later == 0,
            f"frames a second from the caller after each new SSRC: {counts}; in the time after: {later}; hung up: "
            f"{line.ended}",
        )

    began = time.monotonic()
    given(not waits or soon(lambda: line.other.wraps, 900), "the numbers do not wrap")
    given(line.listen(2)[0] > 1 and not line.ended, "the call has not lasted")
    line.own = Keys(os.urandom(30))
    line.media = f"m=audio 7000 RTP/SAVP 0 101\r\na=rtpmap:101 telephone-event/8000\r\na={line.own.attribute()}"
    given(line.invite(line.media) == 200, "the move is refused")
    with open("server.sdp", "w") as sdp:
        sdp.write(line.sdp(f"m=audio 7000 RTP/SAVP 0\r\na={line.bridges_keys().attribute()}"))
    server = subprocess.run(
        "timeout -s KILL 15 ffmpeg -v warning -protocol_whitelist file,udp,rtp,srtp -i server.sdp -t 5 "
        "-f s16le -".split(),
        stdin=subprocess.DEVNULL,
        capture_output=True,
    )
    sound = array.array("h", server.stdout[:80000])
    note = sum(loudness(sound[at : at + 160])[1] > 0.02 for at in range(0, len(sound) - 160, 160)) / 50
    return note < 1, (
        f"moved after {(time.monotonic() - began) / 60:.0f} min; the bridge kept its key: "
        f"{line.bridges_keys().text == line.other.text}; "
        f"the new server got {note} s of the meeting in 5 s, and refused {server.stderr.count(b'HMAC')} times "
        "for a wrong tag"
    )

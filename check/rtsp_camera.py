"""A network camera on loopback: RTSP with a password, and H.264 and G.711 by TCP or only by UDP."""
import base64
import contextlib
import re
import select
import socket
import struct
import threading

from basics import background, given, soon, text_of
from room import Room

PASSWORD = "p@ss word"
PORTS = 5020, 5022
FRAGMENT = 28  # of an H.264 unit, by RFC 6184


class RtspCamera:
    def __init__(self, r: Room) -> None:
        self.only_udp, self.is_stalled, self.spoils = False, False, False
        self.tears, self.has_torn = False, False  # its video stops in the middle of a picture
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.feeds = [socket.socket(type=socket.SOCK_DGRAM) for _ in PORTS]
        for feed, port in zip(self.feeds, PORTS):
            feed.bind(("127.0.0.1", port))
        for each in self.listener, *self.feeds:
            r.afterwards.callback(each.close)
        r.launch("camera.log", *(
            "ffmpeg -v error -re -f lavfi -i testsrc2=s=320x180:r=15 -re -f lavfi -i sine=900:r=8000 "
            "-sdp_file camera.sdp -map 0 -c:v libx264 -preset ultrafast -g 15 -f rtp rtp://127.0.0.1:5020 "
            "-map 1 -c:a pcm_alaw -f rtp rtp://127.0.0.1:5022").split())
        given(soon(lambda: "m=audio" in text_of("camera.sdp")), "the camera does not start")
        self.lock, self.viewer = threading.Lock(), socket.socket()
        self.ways: dict[int, int] = {}  # by track: a UDP port, or 0 for the viewer's connection
        self.is_playing = False
        background(self.answer)
        background(self.send)

    def address(self, password: str = "p%40ss%20word") -> str:
        return f"rtsp://admin:{password}@127.0.0.1:{self.listener.getsockname()[1]}/main"

    def answer(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                self.viewer, self.is_playing = self.listener.accept()[0], False
                with self.viewer, contextlib.suppress(OSError):
                    while data := self.viewer.recv(4096):
                        if request := re.search(r"[A-Z_]+ rtsp://.*", data.decode("latin-1"), re.S):
                            with self.lock:
                                self.viewer.sendall(self.reply(request[0]).encode())

    def reply(self, request: str) -> str:
        fields = dict(re.findall(r"^([\w-]+): (.*)\r$", request, re.M))
        status, more, body = "200 OK", "", ""
        if fields.get("Authorization") != "Basic " + base64.b64encode(f"admin:{PASSWORD}".encode()).decode():
            status, more = "401 Unauthorized", 'WWW-Authenticate: Basic realm="camera"\r\n'
        elif request.startswith("DESCRIBE"):
            body = re.sub(r"m=(\w+) \d+(.*)\n", r"m=\1 0\2\na=control:\1\r\n", text_of("camera.sdp"))
        elif request.startswith("SETUP") and self.only_udp and "TCP" in fields["Transport"]:
            status = "461 Unsupported Transport"
        elif request.startswith("SETUP"):
            port = re.search(r"client_port=(\d+)", fields["Transport"])
            self.ways[int("/audio" in request)] = int(port[1]) if port else 0
            more = f"Session: 1\r\nTransport: {fields['Transport']}\r\n"
        self.is_playing |= request.startswith("PLAY")
        return f"RTSP/1.0 {status}\r\nCSeq: {fields['CSeq']}\r\n{more}Content-Length: {len(body)}\r\n\r\n{body}"

    def send(self) -> None:
        with contextlib.suppress(OSError, ValueError):
            while True:
                for feed in select.select(self.feeds, [], [], 1)[0]:
                    track, packet = self.feeds.index(feed), feed.recv(2048)
                    if not self.is_playing or self.is_stalled or self.has_torn and track == 0:
                        continue
                    self.has_torn |= self.tears and track == 0 and packet[12] & 0x1f == FRAGMENT and packet[1] < 0x80
                    packet = packet[:14] + packet[:13:-1] if self.spoils and track == 0 else packet
                    with self.lock, contextlib.suppress(OSError):
                        if self.ways[track]:
                            feed.sendto(packet, ("127.0.0.1", self.ways[track]))
                        else:
                            self.viewer.sendall(struct.pack(">cBH", b"$", 2 * track, len(packet)) + packet)

"""Somebody without the invitation, who has tapped the wire and floods the nodes with junk and with replays."""
import collections
import pickle
import random
import socket
import struct
import time

BURST, PAUSE_S = 50, 0.01
REPLAYS = ("knock", "answer", "hello", "welcome", "sealed")


def address(node):
    return f"198.18.0.{node + 1}"


def direct(kind, protocol=0):
    """A socket whose datagrams do not go by way of wan.cpp."""
    line = socket.socket(socket.AF_INET, kind | socket.SOCK_NONBLOCK, protocol)
    line.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
    return line


class Stranger:
    """Each kind of datagram leaves from its own socket, so that any reply shows what drew it."""

    def __init__(self):
        self.rng, self.tap, self.raw = random.Random(1), open("tap.txt"), direct(socket.SOCK_RAW, socket.IPPROTO_RAW)
        self.heard, self.fresh = [], []
        self.sent, self.answered = collections.Counter(), collections.Counter()
        self.sockets = {}
        for index, kind in enumerate(("junk", "altered", *REPLAYS)):
            self.sockets[kind] = direct(socket.SOCK_DGRAM)
            self.sockets[kind].bind((address(200 + index), 9000))

    def listen(self):
        lines = [line.split() for line in self.tap.readlines() if line.endswith("\n")]
        news = [(int(line[0]), int(line[1]), bytes.fromhex(line[2])) for line in lines if len(line) == 3]
        self.heard += news
        self.fresh = (self.fresh + news)[-200:]
        for kind, line in self.sockets.items():
            try:
                while True:
                    self.answered[kind] += max(1, len(line.recv(4096)))
            except BlockingIOError:
                pass

    def send(self, kind, datagram, node):
        self.sent[kind] += self.sockets[kind].sendto(datagram, (address(node), 7400))

    def attack(self):
        sender, receiver, datagram = self.rng.choice(self.rng.choice((self.heard, self.fresh)))
        choice = self.rng.randrange(4)
        if choice == 0:
            self.send("junk", datagram[:2] + self.rng.randbytes(self.rng.randrange(1500)), receiver)
        elif choice == 1:
            altered = bytearray(datagram)
            altered[self.rng.randrange(len(altered))] ^= 1 << self.rng.randrange(8)
            self.send("altered", altered, receiver)
        elif choice == 2:
            self.send(REPLAYS[min(4, int.from_bytes(datagram[:2], "little"))], datagram, receiver)
        else:
            ends = socket.inet_aton(address(sender)) + socket.inet_aton(address(receiver))
            headers = struct.pack("!B7xBB2x8sHHH2x", 0x45, 64, socket.IPPROTO_UDP, ends, 7400, 7400, 8 + len(datagram))
            self.sent["spoofed"] += self.raw.sendto(headers + datagram, (address(receiver), 0))


def run(shared):
    stranger = Stranger()
    while not shared.flags[shared.FLOOD] and not shared.flags[shared.OVER]:
        time.sleep(0.1)
    while not shared.flags[shared.OVER]:
        stranger.listen()
        for _ in range(BURST if shared.flags[shared.FLOOD] and stranger.heard else 0):
            stranger.attack()
        time.sleep(PAUSE_S)
    with open("stranger.pickle", "wb") as file:
        pickle.dump({kind: (sent, stranger.answered[kind]) for kind, sent in stranger.sent.items()}, file)

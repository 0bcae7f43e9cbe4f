"""Somebody without the invitation, who has tapped the wire and floods the nodes with junk and with replays."""
import collections
import random
import socket
import time

import cast
from network import NODE_PORT
from record import Log

BURST, PAUSE_S = 50, 0.01
REPLAYS = ("knock", "answer", "hello", "welcome", "sealed")


class Stranger:
    """Each kind of datagram leaves from its own socket, so that any reply shows what drew it."""

    def __init__(self, network, folder, log):
        self.network, self.log, self.rng = network, log, random.Random(1)
        self.taps = [open(path) for path in sorted(folder.glob("tap-*.txt"))]
        self.heard, self.fresh = [], []
        self.sent, self.answered = collections.Counter(), collections.Counter()
        self.sockets = {}
        for index, kind in enumerate(("junk", "altered", *REPLAYS)):
            self.sockets[kind] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            self.sockets[kind].bind((f"127.3.0.{index + 1}", 9000))

    def listen(self):
        """Only datagrams that were delivered are tapped, so no copy overtakes its original."""
        lines = [line.split() for tap in self.taps for line in tap.readlines() if line.endswith("\n")]
        news = [(int(line[0]), int(line[1]), bytes.fromhex(line[2])) for line in lines if len(line) == 3]
        self.heard += news
        self.fresh = (self.fresh + news)[-200:]
        for kind, line in self.sockets.items():
            try:
                while True:
                    reply, (host, _) = line.recvfrom(4096)
                    self.answered[kind] += max(1, len(reply))
                    self.log.write("reply", kind, host, len(reply), reply[:2].hex())
            except BlockingIOError:
                pass

    def send(self, kind, datagram, node):
        self.sent[kind] += self.sockets[kind].sendto(datagram, (cast.address(node), NODE_PORT))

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
            self.sent["spoofed"] += self.network.sockets[sender].sendto(datagram, (cast.address(receiver), NODE_PORT))


def run(network, folder, flooding, over):
    while not flooding() and not over():
        time.sleep(0.1)
    log = Log(folder / "stranger.jsonl")
    stranger = Stranger(network, folder, log)
    while not over():
        stranger.listen()
        for _ in range(BURST if flooding() and stranger.heard else 0):
            stranger.attack()
        time.sleep(PAUSE_S)
    for kind, sent in stranger.sent.items():
        log.write("flood", kind, sent, stranger.answered[kind])
    log.close()

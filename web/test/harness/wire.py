"""Joins two interfaces by a wire with a delay, since not every kernel has netem: wire.py A B MILLISECONDS [LOG].

The log gets a line for each IPv4 packet: its date in milliseconds, 1 if it came from A, its size, its protocol, and
the address at B's end.
"""

import select
import socket
import sys
import time
from collections import deque
from typing import TextIO

ALL_PROTOCOLS = 3
SOL_PACKET = 263
# Carries over whether a frame's checksum has yet to be worked out.
PACKET_VNET_HDR = 15
# After that header and Ethernet's.
IP_AT = 10 + 14


def attach(interface: str) -> socket.socket:
    end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    end.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    end.bind((interface, ALL_PROTOCOLS))
    return end


def note(log: TextIO, frame: bytes, from_a: bool) -> None:
    if frame[IP_AT - 2 : IP_AT] != b"\x08\x00":
        return
    packet = frame[IP_AT:]
    far_end = socket.inet_ntoa(packet[16:20] if from_a else packet[12:16])
    print(f"{1000 * time.time():.1f}", int(from_a), len(packet), packet[9], far_end, file=log, flush=True)


def carry(a: socket.socket, b: socket.socket, delay_s: float, log: TextIO | None) -> None:
    waiting: deque[tuple[float, socket.socket, bytes]] = deque()
    while True:
        timeout = max(waiting[0][0] - time.monotonic(), 0) if waiting else None
        for end in select.select([a, b], [], [], timeout)[0]:
            waiting.append((time.monotonic() + delay_s, b if end is a else a, end.recv(1 << 17)))
            if log:
                note(log, waiting[-1][2], end is a)
        while waiting and waiting[0][0] <= time.monotonic():
            _, end, frame = waiting.popleft()
            end.send(frame)


if __name__ == "__main__":
    ends = attach(sys.argv[1]), attach(sys.argv[2])
    print("ready", flush=True)
    carry(*ends, float(sys.argv[3]) / 1000, open(sys.argv[4], "a") if sys.argv[4:] else None)

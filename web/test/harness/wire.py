"""Joins two interfaces by a wire with a delay, since not every kernel has netem: wire.py A B MILLISECONDS."""

import select
import socket
import sys
import time
from collections import deque

ALL_PROTOCOLS = 3
SOL_PACKET = 263
# Carries over whether a frame's checksum has yet to be worked out.
PACKET_VNET_HDR = 15


def attach(interface: str) -> socket.socket:
    end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    end.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    end.bind((interface, ALL_PROTOCOLS))
    return end


def carry(a: socket.socket, b: socket.socket, delay_s: float) -> None:
    waiting: deque[tuple[float, socket.socket, bytes]] = deque()
    while True:
        timeout = max(waiting[0][0] - time.monotonic(), 0) if waiting else None
        for end in select.select([a, b], [], [], timeout)[0]:
            waiting.append((time.monotonic() + delay_s, b if end is a else a, end.recv(1 << 17)))
        while waiting and waiting[0][0] <= time.monotonic():
            _, end, frame = waiting.popleft()
            end.send(frame)


if __name__ == "__main__":
    ends = attach(sys.argv[1]), attach(sys.argv[2])
    print("ready", flush=True)
    carry(*ends, float(sys.argv[3]) / 1000)

"""A stand-in for a NAT64, between 64:ff9b::DOOR and DOOR, for UDP port 7400."""

import select
import socket
import sys

DOOR = (sys.argv[1], 7400)
inside = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
inside.bind((f"64:ff9b::{DOOR[0]}", DOOR[1]))
outside: dict[tuple[str, int], socket.socket] = {}  # a socket for each client
print("ready", flush=True)
while True:
    for ready in select.select([inside, *outside.values()], [], [])[0]:
        datagram, sender = ready.recvfrom(2000)
        if ready is inside:
            if sender not in outside:
                outside[sender] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            outside[sender].sendto(datagram, DOOR)
        elif sender == DOOR:
            inside.sendto(datagram, next(client for client, way in outside.items() if way is ready))

"""A NAT-PMP router that answers each request after 350 ms, and says that the outside address is 11.0.0.2."""
import socket
import struct
import threading

server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("192.168.1.1", 5351))
print("ready", flush=True)
while True:
    request, client = server.recvfrom(64)
    body = socket.inet_aton("11.0.0.2") if request[1] == 0 else request[4:12]
    threading.Timer(0.35, server.sendto, (struct.pack("!BBHI", 0, 128 + request[1], 0, 1) + body, client)).start()

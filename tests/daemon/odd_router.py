"""A router at 192.168.1.1 with the fault that is named. It prints its table after each request for a mapping.

While the file /run/router-silent is there, it answers nothing by UPnP.
"""

import re
import socket
import socketserver
import struct
import sys
import threading
from http.server import BaseHTTPRequestHandler
from pathlib import Path

FAULT = sys.argv[1]
IP, OUTSIDE = "192.168.1.1", "11.0.0.2"
SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
DESCRIPTION = f"""<root><device><serviceList><service><serviceType>{SERVICE}</serviceType>
<controlURL>/c</controlURL></service></serviceList></device></root>"""
SILENT = Path("/run/router-silent")
table = {7400: ("192.168.1.3", 600)} if FAULT == "port-taken" else {}
refusals = [501] if FAULT == "busy-once" else []


def tell() -> None:
    print("table:", *(f"{port}>{client}/{lease}" for port, (client, lease) in sorted(table.items())), flush=True)


def change(port: int, client: str, lease: int) -> None:
    if lease:
        table[port] = (client, lease)
    else:
        table.clear()
    tell()


class Upnp(BaseHTTPRequestHandler):
    def say(self, text: str, status: int = 200) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self) -> None:
        self.say(DESCRIPTION)

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        fields = dict(re.findall(r"<New(\w+)>([^<]*)", body))
        if SILENT.exists():
            return
        action, port = re.findall(r"#(\w+)", self.headers["SOAPAction"])[0], int(fields.get("ExternalPort", 0))
        answer = "<NewConnectionStatus>Connected</NewConnectionStatus>"
        answer += f"<NewExternalIPAddress>{OUTSIDE}</NewExternalIPAddress>"
        error = None
        if action == "AddPortMapping":
            error = self.add(port, fields["InternalClient"], int(fields["LeaseDuration"]))
        elif action == "DeletePortMapping":
            table.pop(port, None)
        elif action == "GetSpecificPortMappingEntry" and port in table:
            answer = f"<NewInternalClient>{table[port][0]}</NewInternalClient><NewInternalPort>7400</NewInternalPort>"
        tell()
        self.say(f"<r><errorCode>{error}</errorCode></r>" if error else f"<r>{answer}</r>", 500 if error else 200)

    @staticmethod
    def add(port: int, client: str, lease: int) -> int | None:
        if refusals:
            return refusals.pop()
        if FAULT == "permanent-only" and lease:
            return 725
        if port in table and (FAULT == "refuses-repeats" or table[port][0] != client):
            return 718
        table[port] = (client, lease)
        return None


class Search(socketserver.DatagramRequestHandler):
    def handle(self) -> None:
        if not SILENT.exists():
            answer = f"HTTP/1.1 200 OK\r\nST: {SERVICE}\r\nUSN: uuid:1\r\nLOCATION: http://{IP}:5000/d\r\n\r\n"
            self.wfile.write(answer.encode())


class Binary(socketserver.DatagramRequestHandler):
    """NAT-PMP and PCP."""

    def handle(self) -> None:
        request, client = self.rfile.read(), self.client_address[0]
        if FAULT == "pcp-only" and request[0] == 2:
            change(7400, client, struct.unpack("!I", request[4:8])[0])
            mapped = bytes(10) + b"\xff\xff" + socket.inet_aton(OUTSIDE)
            answer = b"\x02\x81\0\0" + request[4:8] + bytes(16) + request[24:44] + mapped
        elif FAULT == "pcp-only":
            answer = bytes([2, 128 + request[1], 0, 1]) + bytes(20)
        elif FAULT != "other-port":
            answer = bytes([0, 128 + request[1], 0, 2]) + bytes(12)
        elif request[1] == 0:
            answer = b"\0\x80" + bytes(6) + socket.inet_aton(OUTSIDE)
        else:
            # It has forgotten all, and the inside port is taken.
            inside, wanted, lease = struct.unpack("!HHI", request[4:12])
            port = wanted if wanted != inside else max(table, default=8076) + 1
            change(port, client, min(lease, 60))
            answer = b"\0\x81" + bytes(6) + struct.pack("!HHI", inside, port, min(lease, 60))
        self.wfile.write(answer)


socketserver.TCPServer.allow_reuse_address = True  # for a restart
searches = socketserver.UDPServer(("", 1900), Search)
group = socket.inet_aton("239.255.255.250") + socket.inet_aton(IP)
searches.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group)
for server in (searches, socketserver.UDPServer((IP, 5351), Binary), socketserver.TCPServer((IP, 5000), Upnp)):
    threading.Thread(target=server.serve_forever).start()
tell()

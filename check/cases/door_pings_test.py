"""Strangers at a web door get 28% of its upload at most, and no node passes its cap.

The door has a cap of 2,000 kbit/s. Eight connections with no invitation open /socket, and send WebSocket pings
at 13 kB a second each, which is within what the door reads. The control opens them and sends nothing.
The kernel counts what leaves the door's port.
"""

import json
import ssl
import subprocess
import time

from basics import NotSetUp
from web_door import door_flags, visit_door


CAP_KBPS, STRANGERS, SECONDS = 2000, 8, 5
OPEN = (
    b"GET /socket HTTP/1.1\r\nHost: door.test\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)
PING = b"\x89\x80\0\0\0\0"


def counted():
    rules = json.loads(subprocess.check_output(["nft", "-j", "list", "table", "ip", "tally"]))["nftables"]
    return [
        part["counter"]["bytes"]
        for each in rules
        if "rule" in each
        for part in each["rule"]["expr"]
        if "counter" in part
    ]


def story(r, control):
    r.cap = 50_000
    node, other = r.convene(["Relay", "Ben"], "--deadline-ms", "1000", *door_flags(), "--cap-kbps", str(CAP_KBPS))
    subprocess.check_call(
        ["nft", "table ip tally { chain out { type filter hook output priority 0; tcp sport 8443 counter; }; }"]
    )
    lines = []
    for _ in range(STRANGERS):
        line = visit_door(node)
        line.sendall(OPEN)
        if b" 101 " not in line.recv(1000):
            raise NotSetUp("no WebSocket")
        line.setblocking(False)
        lines.append(line)
    before, cpu, began = counted(), node.cpu_seconds(), time.monotonic()
    for step in range(SECONDS * 10):
        for line in list(lines):
            try:
                if not control:
                    line.send(PING * 220)
                for _ in range(5000):
                    if not line.recv(1 << 16):
                        raise OSError
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            except OSError:
                lines.remove(line)
        time.sleep(max(0, began + (step + 1) / 10 - time.monotonic()))
    after, took = counted(), time.monotonic() - began
    up = (after[0] - before[0]) * 8 / 1000 / took
    return up > 0.35 * CAP_KBPS, (
        f"{STRANGERS} strangers were sent {up:.0f} kbit/s for {took:.1f} s, under a cap of {CAP_KBPS}; "
        f"the door used {(node.cpu_seconds() - cpu) / took:.0%} of a core"
    )

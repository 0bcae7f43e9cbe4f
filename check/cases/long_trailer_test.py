"""One HTTP request with an oversized trailer field must be refused, and the node must go on.

No invitation and no token is used. The control's trailer has 60,000 bytes, where the trigger's has 66,000.
"""

import socket
import time
from urllib.parse import urlsplit

from web_door import door_flags, visit_door


def story(r, control, *variant):
    r.cap = 50_000
    at_door = "page" not in variant
    node, other = r.convene(
        ["Amara", "Ben"], "--deadline-ms", "1000", *(door_flags() if at_door else ()), pages=["Amara"]
    )
    size = 60_000 if control else 66_000
    request = (
        b"GET / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
        b"0\r\nNote: " + b"a" * size + b"\r\n\r\n"
    )
    line = visit_door(node) if at_door else socket.create_connection(("127.0.0.1", urlsplit(node.page()).port), 12)
    began = time.monotonic()
    try:
        line.sendall(request)
        answer = line.recv(200).split(b"\r\n")[0].decode() or "closed"
    except OSError as error:
        answer = type(error).__name__
    took = time.monotonic() - began
    time.sleep(1)
    seen = f"a trailer of {size} bytes to the {'web door' if at_door else 'local page'}: {answer} after {took:.1f} s"
    if not node.is_alive():
        last = " ".join(node.log().strip().splitlines()[-2:])
        return True, f"{seen}; the node ended with status {node.process.returncode}: {last}"
    answers = node.run("status").returncode == 0
    return not answers, f"{seen}; the node {'goes on' if answers else 'does not answer'}"

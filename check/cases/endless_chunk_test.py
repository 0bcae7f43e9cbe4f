"""A request to the local page, with no token, whose chunk line never ends must be refused before it fills the memory.

The node may have 512 MB. At most 600 MB are sent. The control sends the same bytes as a header's value.
"""

import socket
import time
from urllib.parse import urlsplit


def story(r, control):
    r.cap = 50_000
    node = r.start("Amara", "host", page=True, wrap=["prlimit", f"--data={512 << 20}"])
    before = peak = node.peak_memory_mb()
    line = socket.create_connection(("127.0.0.1", urlsplit(node.page()).port), 12)
    head = b"GET / HTTP/1.1\r\nHost: localhost\r\n"
    sent, began = 0, time.monotonic()
    try:
        line.sendall(head + (b"Note: " if control else b"Transfer-Encoding: chunked\r\n\r\n0;"))
        while sent < 600 and time.monotonic() < began + 12:
            line.sendall(b"a" * (1 << 20))
            sent += 1
            peak = max(peak, node.peak_memory_mb())
    except OSError:
        pass
    took = time.monotonic() - began
    time.sleep(1)
    seen = f"{sent} MB were taken in {took:.1f} s, and the node's memory went from {before} to {peak} MB"
    if not node.is_alive():
        return True, f"{seen}; it ended with status {node.process.returncode}"
    return peak > before + 64, seen

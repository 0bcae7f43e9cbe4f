"""A node outlasts whatever a web door answers.

A stand-in for the link's web door answers with a trailer field of 66,000 bytes. In the control it has 60,000.
"""

import socket
import ssl
import time

from basics import background, given, soon
from web_door import make_certificate


def story(r, control):
    size, visits = 60_000 if control else 66_000, []
    r.environment["SSL_CERT_FILE"] = make_certificate("localhost")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("door.pem", "door.key")
    door = socket.create_server(("127.0.0.1", 8443))

    def serve():
        for _ in range(5):
            try:
                visits.append(context.wrap_socket(door.accept()[0], server_side=True))
                visits[-1].recv(4000)
                visits[-1].sendall(
                    b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nNote: " + b"a" * size + b"\r\n\r\n"
                )
            except OSError:
                pass

    background(serve)
    r["a"].launch("host", "--door", "https://localhost:8443", "--listen", "127.0.0.1:7401")
    node = r["a"].process
    given(soon(lambda: r["a"].run("invite") and visits, 20), "the node does not try its door")
    time.sleep(3)
    ended = node.poll()
    return ended is not None, f"a trailer of {size} bytes: the node " + (
        "goes on" if ended is None else f"ended with status {ended}"
    )

"""An office passes no UDP. Its proxy refuses the organisation's own web door, which is reached directly and is named
in $no_proxy. In the control no proxy is set.
"""

import contextlib
import socket

from basics import background, given, sh, soon
from web_door import make_certificate


NAME = "call.example.org"
OFFICE = ["ip", "netns", "exec", "office"]
WIRING = """set -e
mount -t tmpfs tmpfs /run
printf '127.0.0.1 localhost\\n203.0.113.1 call.example.org\\n' >hosts
mount --bind hosts /etc/hosts
ip address add 203.0.113.1/32 dev lo
ip netns add office
ip link add wall type veth peer name lan netns office
ip link set wall up; ip address add 10.9.0.1/24 dev wall
ip -n office link set lo up; ip -n office link set lan up
ip -n office address add 10.9.0.2/24 dev lan; ip -n office route add default via 10.9.0.1
nft 'table inet wall { chain in { type filter hook prerouting priority 0; iifname wall meta l4proto udp drop; }; }'"""


def refuse_all(proxy):
    while True:
        with contextlib.suppress(OSError), proxy.accept()[0] as client:
            client.recv(4000)
            client.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")


def story(r, control):
    sh(WIRING)
    background(refuse_all, socket.create_server(("10.9.0.1", 3128)))
    r.cap, r.environment["SSL_CERT_FILE"] = 50_000, make_certificate(NAME)
    door = r.start(
        "Amara",
        "host",
        "--listen",
        "203.0.113.1:7400",
        "--https",
        NAME,
        "--certificate",
        "door.pem",
        "--certificate-key",
        "door.key",
    )
    link = door.must("invite")
    if not control:
        r.environment |= {"https_proxy": "http://10.9.0.1:3128", "no_proxy": NAME}
    curl = r.launch("curl.log", *OFFICE, "curl", "-fsSI", "-m", "10", "--cacert", "door.pem", f"https://{NAME}/")
    given(curl.wait() == 0, "curl does not reach the door")
    r.homes["Ben"] = OFFICE
    r.start("Ben", "join", link)
    is_in = bool(soon(lambda: door.find("Ben"), 30))
    return not is_in, f"curl reaches the door; after 30 s the node is in: {is_in}"

"""A web door with a certificate of its own, and a stranger's connection to it."""
import os
import socket
import ssl

from basics import sh
from member import Member

NAME, PORT = "door.test", 8443


def make_certificate(*names: str, pair: str = "door") -> str:
    """Writes PAIR.pem and PAIR.key, and returns the path of the first."""
    sh(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={names[0]} "
       f"-addext subjectAltName=DNS:{',DNS:'.join(names)} -keyout {pair}.key -out {pair}.pem")
    return os.path.abspath(f"{pair}.pem")


def door_flags() -> list[str]:
    return ["--https", f"{NAME}:{PORT}", "--certificate", make_certificate(NAME), "--certificate-key", "door.key"]


def visit_door(door: Member) -> ssl.SSLSocket:
    context = ssl.create_default_context(cafile="door.pem")
    return context.wrap_socket(socket.create_connection((door.ip, PORT), 12), server_hostname=NAME)

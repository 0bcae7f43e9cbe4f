"""Probes of web doors."""
import contextlib
import shutil
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from room import Room, given, need, probe, soon
from storm import cut_off
from web_door import make_certificate

NAME = "door.example.org"
FLAGS = ("--https", NAME, "--certificate", "door.pem", "--certificate-key", "door.key")


def install(certificate: str, key: str) -> None:
    shutil.copy(f"{certificate}.pem", "door.pem")
    shutil.copy(f"{key}.key", "door.key")


def prepare(r: Room) -> None:
    """Gives the host a DNS name, within this namespace, and two certificates for it."""
    Path("hosts").write_text(f"198.18.0.1 {NAME}\n")
    given(subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"]).returncode == 0, "mount")
    r.afterwards.callback(subprocess.call, ["umount", "/etc/hosts"])
    for pair in ("first", "second"):
        make_certificate(NAME, pair=pair)
    install("first", "first")


def serves(pair: str) -> bool:
    return ssl.get_server_certificate(("198.18.0.1", 443), timeout=10) == Path(f"{pair}.pem").read_text()


@probe
def door_certificates(r: Room) -> None:
    prepare(r)
    install("first", "second")
    refused = r.spawn("z", "host", "--listen", "198.18.0.1:7400", "--no-port-mapping", "--no-page", *FLAGS)
    need(soon(refused.poll), "a door starts with another certificate's key")
    install("first", "first")
    r.gather("", *FLAGS)
    trusting = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="first.pem"))
    visitor = urllib.request.build_opener(urllib.request.ProxyHandler({}), trusting)
    page = visitor.open(f"https://{NAME}/", timeout=30).read().decode()
    need(r.invitation[10:40] not in page and r.view("a")["people"][0]["id"] not in page, "the page has a secret")
    for path in ("metrics", "api"):
        with contextlib.suppress(urllib.error.HTTPError):
            need(visitor.open(f"https://{NAME}/{path}", timeout=30).read().decode() == page, f"it serves /{path}")
    install("second", "first")
    time.sleep(5)
    need(serves("first"), "half a renewal ends the last good pair")
    install("second", "second")
    time.sleep(3)
    need(serves("second"), "a renewed pair is not taken up within 3 s")


@probe
def door_tunnel(r: Room) -> None:
    """A node's UDP is blocked from its start, through a crash of its web door, and then works."""
    prepare(r)
    r.environment["SSL_CERT_FILE"] = str(Path("first.pem").resolve())
    r.gather("bc", *FLAGS)
    with cut_off(r, "d", "meta l4proto udp"):
        r.start("d", "join", r.invitation)
        need(r.stands("d", "admitted") and "sent" in r.run("d", "chat", "one")[1], "it does not get in by the door")
        r.stop("a")
        r.spawn("d", "chat", "two")
        r.start("a", "host", *FLAGS)
        need(soon(lambda: r.chat("c") == ["one", "two"], 45), "it is not back after its door's crash")
    tunnels = lambda: subprocess.run("ss -Ht state established dport = :443".split(), capture_output=True).stdout
    given(tunnels(), "no tunnel is seen")
    need(soon(lambda: not tunnels(), 90) and "sent" in r.run("d", "chat", "three")[1], "it does not go back to UDP")

"""Single nodes, treated badly: wrong commands, wrong requests, bad disks, and other people's browsers."""

import contextlib
import http.client
import os
import re
import signal
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import wire
from room import PROGRAM, Room, given, need, probe, soon
from wire import VIDEO, S, clock

ON_LOOPBACK = ("--listen", "127.0.0.1:0", "--no-port-mapping")


@contextlib.contextmanager
def node(r: Room, name: str, *arguments: str, typed: str = "") -> Iterator[wire.Link]:
    """It runs under umask 0. Its output goes to NAME.out, and its log to NAME.txt."""
    with open(f"{name}.out", "w") as out:
        process = r.spawn(name, *arguments, *ON_LOOPBACK, umask=0, stdin=subprocess.PIPE, stdout=out, text=True)
    process.stdin.write(typed)
    process.stdin.close()
    given(soon(lambda: r.run(name, "status")[0] == 0), f"{name} does not start")
    with r.link(name) as link:
        yield link
    process.send_signal(signal.SIGINT)
    need(process.wait(20) == 0, f"{name}: Ctrl-C gave exit code {process.returncode}")


def messages(r: Room) -> None:
    Path("bad.toml").write_text("cap-kbps = [")
    spare = ["--state", "spare", *ON_LOOPBACK]
    with node(r, "first", "host"):
        invitation = r.invite("first")
        for codes, arguments in (
            ([2], ["host", "--nonsense", *spare]),
            ([2], ["host", "--cap-kbps", "many", *spare]),
            ([2], ["host", "--deadline-ms", "0", *spare]),
            ([2], ["host", "--config", "bad.toml", *spare]),
            ([1], ["status", "--state", "nobody"]),
            ([1], ["leave", "--state", "nobody"]),
            ([1], ["join", *spare]),
            ([1, 2], ["join", invitation[:-3], *spare]),
            ([1, 2], ["join", "--invitation-file", "missing", *spare]),
            ([1], ["host", "--state", "first", *ON_LOOPBACK]),
        ):
            command = [str(PROGRAM), *arguments]
            done = subprocess.run(command, env=r.environment, input="", capture_output=True, text=True, timeout=20)
            said = f"`{' '.join(arguments)[:40]}` gave {done.returncode} and {done.stderr!r}"
            need(done.returncode in codes and len(done.stderr.splitlines()) == 1, said)
            need(invitation[:40] not in done.stderr, said)


def bad_requests(r: Room) -> None:
    def frame(track: int = VIDEO, layer: int = 0, ahead: int = 0, data: bytes = b"x") -> bytes:
        return struct.pack("<B?BBHqq", track, True, layer, 0, 0, 0, clock() + ahead) + data

    camera = struct.pack("<?II", True, 100, 200)
    with node(r, "first", "host") as link, r.link("first") as second:
        link.ask(wire.SET_CAMERA, wire.TARGET, camera)
        before = link.status()
        for sender, kind, fields in (
            (second, wire.SET_CAMERA, camera),
            (second, wire.PUBLISH, frame()),
            (link, wire.SET_CAMERA, struct.pack("<?II", True, 200, 100)),
            (link, wire.SET_CAMERA, b"\1"),
            (link, wire.SET_CAP, struct.pack("<?I", True, 63)),
            (link, wire.SET_NAME, b"n" * 65),
            (link, wire.SET_NAME, b"\xff\xfe"),
            (link, wire.SET_MICROPHONE, b"\2"),
            (link, 200, b""),
            (link, wire.WATCH, b"\0" + b"x" * 31),
            (link, wire.WATCH, b"\0" + os.urandom(32 * 4097)),
            (link, wire.PUBLISH, frame(data=b"")),
            (link, wire.PUBLISH, frame(data=bytes(256 * 1024 + 1))),
            (link, wire.PUBLISH, frame(ahead=60 * S)),
            (link, wire.PUBLISH, frame(layer=4)),
            (link, wire.PUBLISH, frame(track=2)),
        ):
            sender.send(kind, fields)
            sender.send(wire.GET_CLOCK)
            answer, text = sender.expect(wire.REFUSED, wire.CLOCK)
            refused = answer == wire.REFUSED and text[0] == kind and b"\n" not in text[1:]
            need(refused, f"request {kind} with {fields[:24].hex()} was not refused in one line")
            sender.expect(wire.CLOCK)
        after = link.status()
        need(all(before[key] == after[key] for key in ("name", "cap_kbps")), "a refused request took effect")
        for opening in (b"\3\0\0\0\1\2\0", b"\1\0\0\0\12", b"\xff" * 4):  # another version, no hello, and no end
            with r.link("first") as rude, contextlib.suppress(ConnectionError):
                rude.unsent[:] = opening
                with contextlib.suppress(TimeoutError):
                    rude.expect()
                need(False, f"the connection stayed open after {opening.hex()}")


def page(r: Room) -> None:
    with node(r, "first", "host"):
        address = soon(lambda: re.search(r"http://127\.0\.0\.1:(\d+)(/\w+/)", Path("first.out").read_text()))
        port, path = address.groups()
        requests: list[tuple[bool, str, dict[str, str]]] = [
            (True, path, {}),
            (False, "/", {}),
            (False, f"/{'0' * 32}/", {}),
            (False, path, {"Host": "example.org"}),
            (False, path, {"Origin": "http://example.org"}),
        ]
        for allowed, target, headers in requests:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", int(port), timeout=5)) as browser:
                browser.request("GET", target, headers=headers)
                status = browser.getresponse().status
            need((status == 200) == allowed, f"{target} with {headers} gave {status}")
        need(path[1:-1] not in Path("first.txt").read_text(), "the token was logged")
        for file in (Path("first"), *Path("first").rglob("*")):
            need(not file.stat().st_mode & 0o077, f"others can reach {file}")


def bad_disks(r: Room) -> None:
    with node(r, "first", "host"):
        invitation = r.invite("first") + "\n"
        Path("invitation").write_text(invitation)
        os.mkdir("damaged", 0o700)
        for name in ("identity", "meeting", "page-token"):
            Path("damaged", name).write_bytes(b"\0damage")
        os.mkdir("full")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k,mode=700", "none", "full"], check=True)
        r.afterwards.callback(subprocess.call, ["umount", "full"])
        Path("full/filler").write_bytes(bytes(4096))
        for name, word, way in (("damaged", "damaged", ["-"]), ("full", "space", ["--invitation-file", "invitation"])):
            with node(r, name, "join", *way, typed=invitation) as link:
                need(soon(lambda: link.status()["joined"]), f"{name}: never joined")
            need(word in Path(f"{name}.txt").read_text(), f"{name}: nothing was said")
        need(Path("damaged/store/identity.damaged").exists(), "the damaged identity was not kept")


for each in (messages, bad_requests, page, bad_disks):
    probe(each)

"""Probes of docs/files.md."""
import contextlib
import json
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from probes_disks import come_back, cut_power, with_disks
from room import Room, given, need, probe, soon
from storm import NAMES, Storm, cut_off


def make(file: str, size: int) -> str:
    Path(file).write_bytes(random.Random(file).randbytes(size))
    return file


def states(r: Room, name: str) -> dict[str, str]:
    messages = map(json.loads, r.run(name, "chat", "--json")[1].splitlines())
    return {message["text"]: message["state"] for message in messages if "file" in message}


def is_sent(r: Room, name: str, file: str) -> bool:
    code, said = r.run(name, "file", "send", file)
    return code == 0 and said.startswith("sent")


def fetches(r: Room, name: str, file: str) -> bool:
    """It may fail, but may leave nothing other than the sender's bytes."""
    with tempfile.TemporaryDirectory(dir=".") as folder, contextlib.suppress(subprocess.TimeoutExpired):
        code, _, errors = r[name].run("file", "get", file, "--to", folder, patience=30)
        saved = [path.read_bytes() for path in Path(folder).iterdir()]
        is_saved = code == 0 or (code == 3 and "is saved, but" in errors)  # with 3, some node is silent
        need(saved == [Path(file).read_bytes()] * is_saved, f"{name} saved {file} wrongly, with exit {code}")
        return is_saved
    return False


@probe
def file_storm(r: Room) -> None:
    """All send and fetch through the faults. Then all lose power, and a newcomer asks for every file."""
    storm = Storm(r)
    sent: list[str] = []
    fetched: list[bool] = []

    def work(name: str, rng: random.Random) -> None:
        time.sleep(rng.uniform(2, 10))
        file = make(f"{name}-{rng.randbytes(4).hex()}.bin", int(2 ** rng.uniform(6, 21)))
        if is_sent(r, name, file):
            sent.append(file)
        if sent:
            fetched.append(fetches(r, name, rng.choice(sent)))

    storm.rage(work)
    given(len(sent) >= 10 and any(fetched), f"only {len(sent)} files were sent")
    storm.power_cut(NAMES)
    storm.meet_again()
    r.start("k", "join", storm.invitation)
    need(soon(lambda: set(sent) <= set(states(r, "k")), 30), "a newcomer's chat lacks a file that was sent")
    for name in ["k", *storm.wiped]:
        for file in sent:
            need(fetches(r, name, file), f"{name} cannot get {file}, which was sent")
    stuck = lambda: [(name, file) for name in NAMES if name not in storm.wiped
                     for file, state in states(r, name).items() if state in ("sending", "delivered")]
    need(soon(lambda: not stuck(), 60), f"a minute later these are still not sent: {stuck()}")
    print(f"  {len(sent)} files sent; {sum(fetched)} of {len(fetched)} downloads succeeded during the faults")


@probe
def file_power(r: Room) -> None:
    """Everybody loses power the moment that it says sent. Each of the three others must have it by itself."""
    with_disks(r, "abcd")
    r.gather("bcd")
    given(is_sent(r, "a", make("map.bin", 3_000_000)), "send")
    cut_power(r, *"abcd")
    for name in "bcd":
        come_back(r, name)
        need(soon(lambda: fetches(r, name, "map.bin")), f"a file that was sent is not on the disk of {name}")
        r.stop(name)


@probe
def file_full(r: Room) -> None:
    """A full disk does not count among the three, and its torn copy is never handed out."""
    with_disks(r, "abcd")
    r.gather("bcd")
    time.sleep(1)
    Path("d.full").touch()
    r.spawn("a", "file", "send", make("map.bin", 300_000))
    given(soon(lambda: fetches(r, "b", "map.bin")), "it does not arrive")
    need(not soon(lambda: states(r, "a")["map.bin"] != "sending", 8), "it is confirmed, though one disk is full")
    Path("d.full").unlink()
    need(soon(lambda: states(r, "a")["map.bin"] == "sent", 90), "it is not sent once there is room")
    cut_power(r, *"abcd")
    come_back(r, "d")
    need(soon(lambda: fetches(r, "d", "map.bin")), "the disk that had been full lacks it")


@probe
def file_damaged(r: Room) -> None:
    """All copies but one rot on their disks, and the sender's is gone."""
    r.gather("bcd")
    given(is_sent(r, "b", make("map.bin", 1_000_000)), "send")
    r.stop("b")
    for name in "ac":
        with next(Path(name).glob("store/*.files/*")).open("r+b") as copy:
            copy.seek(500_000)
            copy.write(b"rot")
    r.start("e", "join", r.invitation)
    for name in "ea":
        need(soon(lambda: fetches(r, name, "map.bin"), 45), f"{name} cannot get a file of which one good copy is left")


@probe
def file_resumed(r: Room) -> None:
    """Its sender is cut off, and then loses power."""
    with_disks(r, "b")
    r.gather("bcd")
    time.sleep(1)
    with cut_off(r, "b"):
        r.spawn("b", "file", "send", make("map.bin", 500_000))
        given(soon(lambda: "map.bin" in states(r, "b"), 20), "it is not taken")
        time.sleep(2)
        cut_power(r, "b")
    r.stop("d")
    come_back(r, "b")
    need(soon(lambda: fetches(r, "c", "map.bin"), 45), "its sender does not go on after a restart")
    need(states(r, "b")["map.bin"] != "sent", "it is sent with two copies")
    shutil.rmtree("d")
    r.start("d", "join", r.invitation)
    need(soon(lambda: states(r, "b")["map.bin"] == "sent", 45), "it is not sent once a third member has come")


@probe
def file_manners(r: Room) -> None:
    r.gather("bcd")
    for size in (0, 26_214_401):
        need(r.run("b", "file", "send", make("odd.bin", size))[0] == 1, f"a file of {size} bytes is not refused")
    given(r.run("b", "file", "send", make("map.bin", 1), "--name", "../.profile")[0] == 0, "send")
    Path("to").mkdir()
    r.run("c", "file", "get", "../.profile", "--to", "to")
    need([path.name[0] for path in Path("to").iterdir()] == ["_"], "a sender's name was used as a path")
    Path("taken").write_text("precious")
    r.run("c", "file", "get", "../.profile", "--to", "taken")
    need(Path("taken").read_text() == "precious", "a file was overwritten")
    given(is_sent(r, "b", make("list.bin", 5000)) and r.chair("a", "door", "waiting-room"), "send")
    r.start("e", "join", r.invitation)
    given(r.stands("e", "waiting"), "no waiting room")
    need(not fetches(r, "e", "list.bin") and not list(Path("e").glob("store/*.files/*")), "one who waits gets a file")
    given(r.chair("a", "remove", "b", "--hide") and soon(lambda: r.view("c").get("hidden")), "remove")
    need(not fetches(r, "c", "list.bin"), "a hidden person's file is handed out")

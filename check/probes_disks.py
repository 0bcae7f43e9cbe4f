"""Probes of power cuts and full disks. kill -9 keeps the page cache, so machine.cpp keeps a copy of what was really synced."""
import json
import random
import signal
import time
from pathlib import Path

import disk
from room import given, need, probe, soon

SYNC_MS = 60  # a hard disk or a memory card, which leaves time for a cut between an early answer and the sync


def with_disks(r, names):
    for name in names:
        disk.settle(name)
        r.machine(name, folder=Path(name).resolve(), sync_ms=SYNC_MS)


def cut_power(r, *names):
    """Stops them, and puts each folder back to what had been synced."""
    r.stop(*(name for name in names if name in r.nodes))
    for name in names:
        disk.lose_unsynced(name)


def come_back(r, name):
    r.start(name, "host" if name == "a" else "join")


def holds_alone(r, name, text):
    come_back(r, name)
    held = soon(lambda: text in r.chat(name))
    r.stop(name)
    return held


def own_id(r, name):
    return json.loads(r.run(name, "status", "--json")[1])["id"]


@probe
def power_orders(r):
    """A lone chair loses power as soon as each command has returned."""
    with_disks(r, "a")
    r.gather("")
    time.sleep(1)
    lost = 0
    for number in range(8):
        given(r.chair("a", "title", f"title {number}"), "title")
        cut_power(r, "a")
        come_back(r, "a")
        given(r.stands("a", "admitted"), "no restart")
        lost += r.view("a")["title"] != f"title {number}"
    need(not lost, f"{lost} of 8 orders that gave exit 0 were lost to a power cut")


@probe
def power_link(r):
    """The host loses power as soon as it has given out the link."""
    with_disks(r, "a")
    r.start("a", "host", "--title", "call")
    invitation, before = r.invite("a"), own_id(r, "a")
    cut_power(r, "a")
    come_back(r, "a")
    need(own_id(r, "a") == before, "the host is somebody else after a power cut")
    r.start("b", "join", invitation)
    need(r.stands("b", "admitted"), "a link that was given out leads nowhere after a power cut")
    need(r.view("a")["organiser"] and soon(lambda: r.flagged("b", "chair") == ["a"]), "the host no longer chairs")


@probe
def power_chat(r):
    """Everybody loses power the moment that it says sent. Each of the three others must have it by itself."""
    with_disks(r, "abcd")
    r.gather("bcd")
    with r.link("a") as link:
        given(link.act({"do": "say", "text": "first"}) == "done", "say")
    given("sent" in r.run("a", "chat", "safe")[1], "chat")
    cut_power(r, *"abcd")
    lost = [name for name in "bcd" if not holds_alone(r, name, "safe")]
    need(not lost, f"a message that was shown as sent is not on the disks of {lost}")


@probe
def power_key(r):
    """The organiser's key changes hands, and both lose power the moment that each step has returned."""
    with_disks(r, "ab")
    r.gather("b")
    time.sleep(1)
    given(r.run("b", "chair", "import-key", typed=r.run("a", "chair", "export-key")[1])[0] == 0, "import-key")
    cut_power(r, "b")
    given(r.chair("a", "forget-key"), "forget-key")
    cut_power(r, "a")
    for name in "ab":
        come_back(r, name)
    given(r.stands("a", "admitted") and r.stands("b", "admitted"), "no restart")
    need(r.view("b")["organiser"], "an imported key is lost to a power cut")
    need(not r.view("a")["organiser"], "a forgotten key comes back after a power cut")


@probe
def power_storm(r):
    """Everybody loses power at a random moment, five times, while orders and chat are under way."""
    with_disks(r, "abcd")
    r.gather("bcd")
    time.sleep(1)
    ids, confirmed, title = {name: own_id(r, name) for name in "abcd"}, set(), "call"
    for turn in range(5):
        texts = {name: f"{name} in turn {turn}" for name in "abcd"}
        said = {name: r.spawn(name, "chat", text) for name, text in texts.items()}
        order = r.spawn("a", "chair", "title", f"title {turn}")
        time.sleep(random.uniform(0.05, 0.9))
        cut_power(r, *"abcd")
        confirmed |= {texts[name] for name, command in said.items() if command.wait(30) == 0}
        allowed = {f"title {turn}"} | ({title} if order.wait(30) else set())
        for name in "abcd":
            come_back(r, name)
        need({name: own_id(r, name) for name in "abcd"} == ids, "somebody has a new identity")
        need(all(r.stands(name, "admitted") for name in "abcd"), "somebody cannot come back")
        need(not list(Path().glob("?/*.damaged")), "a file was neither old nor new")
        need(soon(lambda: all(confirmed <= set(r.chat(name)) for name in "abcd")), f"confirmed chat is lost in turn {turn}")
        need(soon(lambda: (titles := {r.view(name)["title"] for name in "abcd"}) <= allowed and len(titles) == 1), f"an order is lost in turn {turn}")
        title = r.view("a")["title"]
    given(confirmed, "nothing was confirmed")


@probe
def full_orders(r):
    """What a chair with a full disk is told is done must last. Once there is room, the rest is saved too."""
    with_disks(r, "a")
    r.gather("")
    time.sleep(1)
    Path("a.full").touch()
    done = r.chair("a", "title", "while full")
    cut_power(r, "a")
    Path("a.full").unlink()
    come_back(r, "a")
    given(r.stands("a", "admitted"), "no restart")
    need(not done or r.view("a")["title"] == "while full", "an order gave exit 0 on a full disk, and is lost")
    Path("a.full").touch()
    r.chair("a", "places", "7")
    Path("a.full").unlink()
    need(r.chair("a", "title", "with room"), "no order can be saved once there is room again")
    cut_power(r, "a")
    come_back(r, "a")
    need(soon(lambda: (r.view("a")["title"], r.view("a")["places"]) == ("with room", 7)), "a torn write costs orders that were saved after it")


@probe
def full_key(r):
    """The host's disk is full as the meeting is founded. It has room again long before the host stops."""
    with_disks(r, "a")
    r.gather("")
    r.stop("a", how=signal.SIGINT)
    Path("a.full").touch()
    r.start("a", "host", "--new", "--title", "second")
    time.sleep(1)
    Path("a.full").unlink()
    time.sleep(5)
    r.stop("a", how=signal.SIGINT)
    cut_power(r, "a")
    come_back(r, "a")
    given(r.stands("a", "admitted"), "no restart")
    need((r.view("a")["title"], r.view("a")["organiser"]) == ("second", True), "the meeting or its key is never saved")


@probe
def full_chat(r):
    """One of the three others has a full disk, so it must give no receipt until it has room."""
    with_disks(r, "abcd")
    r.gather("bcd")
    time.sleep(1)
    Path("d.full").touch()
    said = r.spawn("a", "chat", "safe")
    need(not soon(lambda: said.poll() == 0, 4), "a message is confirmed while one of the three others cannot save it")
    need("safe" in r.chat("d"), "a full disk stops the chat")
    Path("d.full").unlink()
    states = lambda: [json.loads(line)["state"] for line in r.run("a", "chat", "--json")[1].splitlines()]
    need(soon(lambda: states() == ["sent"], 30), "the message is not sent once there is room")
    cut_power(r, *"abcd")
    need(holds_alone(r, "d", "safe"), "a message that was shown as sent is not on the disk that had been full")


@probe
def full_backup(r):
    r.gather("")
    with open("/dev/full", "w") as sink:
        need(r.spawn("a", "chair", "export-key", stdout=sink).wait(30) == 1, "a backup that was not written does not give exit 1")
    need(not r.chair("a", "forget-key"), "the key can be forgotten after a backup that was not written")

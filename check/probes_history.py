"""Probes of crossed orders, of a long history, and of the chair's overview."""
import collections
import json
import re
import shutil
import signal
import struct
import time
from pathlib import Path

import wire
from room import Room, given, need, probe, soon
from storm import add_load, cut_off


@probe
def crossed_orders(r: Room) -> None:
    """On the two sides of a cut, the laxer order is the later. Then everybody is killed."""
    r.gather("bcde")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    ids = {person["name"]: person["id"] for person in r.view("a")["people"]}
    with cut_off(r, "bde"):
        for order in (("a", "door", "locked"), ("a", "mute", ids["d"]), ("a", "remove", ids["e"]),
                      ("a", "title", "earlier"), ("b", "door", "waiting-room"), ("b", "mute", ids["d"]),
                      ("b", "unmute", ids["d"]), ("b", "admit", ids["e"]), ("b", "title", "later")):
            given(soon(lambda: r.chair(*order), 40), order)

    def held() -> set[tuple[str, ...]]:
        return {(view["door"], view["title"], *r.flagged(name, "muted"), *(out["id"] for out in view["removed"]))
                for name in "abcd" for view in [r.view(name)]}

    stricter = {("locked", "later", "d", ids["e"])}
    need(soon(lambda: held() == stricter, 60), f"after the cut they hold {held()}")
    need(all(r.view(name).get("unsure_orders") for name in "ab"), "the chairs are not told")
    time.sleep(2)
    r.stop(*"abcd")
    for name in "dcba":
        r.start(name, "host" if name == "a" else "join")
    need(soon(lambda: held() == stricter, 60), f"after a restart they hold {held()}")


@probe
def long_history(r: Room) -> None:
    """Over 8,192 visits. Their hosts go for good, and a member with an empty folder asks for them at once."""
    hosts = "bcdefghij"
    r.gather(hosts)
    links = [r.afterwards.enter_context(r.link(name)) for name in hosts]
    visitors: dict[str, str] = {}
    for turn in range(16):
        for host, link in zip(hosts, links):
            numbers = [(60 * turn + seat).to_bytes(4, "little") for seat in range(60)]
            for number in numbers:
                link.send(wire.SET_GUEST, number + (number + host.encode()).ljust(32) + b"\0visitor")
            wanted = len(visitors) + len(numbers)
            while len(visitors) < wanted:
                if (fields := link.expect(wire.GUEST)[1])[36] == 1:
                    visitors[fields[4:36].hex()] = f"{host}{turn}"
        time.sleep(2)
        for link in links:
            for number in numbers:
                link.send(wire.DROP_GUEST, number)
            link.flush()
    for name in hosts:
        need(r.run(name, "leave")[0] == 0, f"{name} cannot leave")
        r.stop(name)
        shutil.rmtree(name)
    r.start("k", "join", r.invitation)
    answer = soon(lambda: (got := r.run("k", "attendance"))[0] == 0 and got[1], 90)
    need(answer, "the attendance stays incomplete")
    rows = re.findall(r"^\"?visitor\"?,(\w+)", answer, re.M)
    lost = collections.Counter(sorted(visitors[who] for who in set(visitors) - set(rows)))
    need(sorted(rows) == sorted(visitors), f"{len(rows)} rows for {len(visitors)}; lost by host and turn: {dict(lost)}")


def thin_line(r: Room) -> wire.Link:
    link = r.afterwards.enter_context(r.link("b"))
    link.send(wire.SET_CAP, struct.pack("<?I", True, 250))
    link.ask(wire.GET_STATUS, wire.STATUS)
    return link


def rush_at_a_thin_host(r: Room) -> set[str]:
    """1,200 guests come to b and go, far faster than its line tells of them."""
    r.gather("bc")
    return rush(thin_line(r), 20)


def rush(link: wire.Link, turns: int) -> set[str]:
    """In each turn 60 guests come and go. Returns their ids."""
    visitors: set[str] = set()
    for turn in range(turns):
        numbers = [(60 * turn + seat).to_bytes(4, "little") for seat in range(60)]
        for number in numbers:
            link.send(wire.SET_GUEST, number + number.ljust(32) + b"\0visitor")
        while len(visitors) < 60 * (turn + 1):
            if (fields := link.expect(wire.GUEST)[1])[36] == 1:
                visitors.add(fields[4:36].hex())
        time.sleep(0.3)
        for number in numbers:
            link.send(wire.DROP_GUEST, number)
        link.flush()
    return visitors


def leave_with_all_handed_over(r: Room, visitors: set[str]) -> None:
    began = time.monotonic()
    need(r.spawn("b", "leave").wait(120) == 0, "b cannot leave")
    given(time.monotonic() - began > 10, "the handover was short")
    r.stop("b")
    for name in "ac":
        answer = soon(lambda: (got := r.run(name, "attendance"))[0] == 0 and got[1], 30) or ""
        rows = re.findall(r"^\"?visitor\"?,(\w+)", answer, re.M)
        need(sorted(rows) == sorted(visitors), f"{name} has {len(rows)} rows for {len(visitors)}")


@probe
def slow_handover(r: Room) -> None:
    leave_with_all_handed_over(r, rush_at_a_thin_host(r))


@probe
def broken_handover(r: Room) -> None:
    """Its leaving is cut short twice, and then left to take its time."""
    visitors = rush_at_a_thin_host(r)
    first = r.spawn("b", "leave")
    need(soon(lambda: "handing over the chat and visits" in Path("b.txt").read_text()), "it does not say why it stays")
    need(r.run("b", "leave")[0] == 1 and first.wait(10) == 1, "a leave that was cut short exits 0")
    r.stop("b")
    code, rows, why = r["a"].run("attendance")
    need(code == 1, f"{rows.count('visitor')} of {len(visitors)} visits give exit {code}, and the warning {why!r}")

    def come_back() -> None:
        r.start("b", "join")
        thin_line(r)
        given(r.stands("b", "admitted"), "b is not back")

    come_back()
    r.nodes["b"].send_signal(signal.SIGTERM)
    time.sleep(2)
    r.stop("b", how=signal.SIGINT)
    need("error: left the meeting, but no" in Path("b.txt").read_text(), "two signals stop it without a word")
    come_back()
    leave_with_all_handed_over(r, visitors)


@probe
def removed_author(r: Room) -> None:
    r.gather("bcd")
    given(all(r.run(name, "chat", f"from {name}")[0] == 0 for name in "bcd"), "chat")
    given(r.chair("a", "remove", "b") and r.chair("a", "remove", "c", "--hide"), "remove")
    r.start("e", "join", r.invitation)
    for name in "ade":
        marks = lambda: {message["text"]: message.get("removed", False)
                         for message in map(json.loads, r.run(name, "chat", "--json")[1].splitlines())}
        need(soon(lambda: marks() == {"from b": True, "from d": False}), f"{name} shows {marks()}")
    r.stop("d")
    need("from c" in r.run("d", "chat", "--saved")[1], "a hidden message is gone from the disk")


@probe
def overview(r: Room) -> None:
    """A viewer is cut off in a call. Later the chair is killed."""
    r.gather("bcde")
    add_load(r, "abcde")

    def ask(name: str) -> tuple[int, bytes]:
        with r.link(name) as link:
            link.send(wire.GET_OVERVIEW, b"{}")
            return link.expect(wire.OVERVIEW, wire.REFUSED)

    need(ask("b")[0] == wire.REFUSED, "a member is given the overview")
    need(soon(lambda: json.loads(ask("a")[1])["receiving"] == 5, 30), "the overview does not count everybody")
    with cut_off(r, "e"):
        named = lambda: [(worst["name"], worst["cause"]) for worst in json.loads(ask("a")[1])["worst"]]
        need(soon(lambda: ("e", "disconnected") in named(), 20), f"one is cut off, and it names {named()}")
    need(not r.chair("a", "check", "--people", "600", "--guests", "595", "--cameras", "40"), "five nodes carry 600")
    time.sleep(17)
    r.stop("a")
    need(r.run("a", "chair", "report", "report.html")[0] == 3, "a report that a crash has cut short does not exit 3")
    report = Path("report.html").read_text()
    need(">e<" in report, "the report does not name the one who was cut off")
    need(not re.search(r"<script|<link|\bsrc=|@import|url\((?!#)", report), "the report runs or fetches something")

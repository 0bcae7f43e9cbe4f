"""Probes of working groups, interpreters and private words: docs/rooms.md."""
import json
import random
import signal
import struct
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import wire
from browser import Browser, cut_from_members, gather
from member import Member
from room import Room, given, need, probe, soon
from voices import Listener, Speaker

SPEAK_TO, ALL_ROOMS = 38, 255


class Frame(NamedTuple):
    at: float
    speaker: str
    is_video: bool
    said_in: int  # the room that its speaker's state showed
    audience: int


class Talker(Listener):
    """A user with microphone and camera on, who watches all. Each frame says where its sender believes it is."""

    def __init__(self, r: Room, node: str) -> None:
        self.got: list[Frame] = []
        self.places: list[tuple[float, int, int]] = []  # since when, room, audience
        self.ticks = 0
        super().__init__(r, node)

    def begin(self, link: wire.Link) -> None:
        self.link = link
        self.place: tuple[int, int] | None = None
        link.send(wire.FOLLOW)
        link.send(wire.WATCH, b"\1")
        link.send(wire.SET_MICROPHONE, b"\1")
        link.send(wire.SET_CAMERA, struct.pack("<?II", True, 50, 100))

    def tick(self, link: wire.Link, frame: bytes) -> None:
        self.ticks += 1
        if self.place:
            link.send(wire.SET_LEVEL, b"\x14")
            for track in [wire.SPEECH] + [wire.VIDEO] * (self.ticks % 5 == 0):
                label = json.dumps([self.node, track == wire.VIDEO, *self.place]).encode()
                link.send(wire.PUBLISH, struct.pack("<B?BBHqq", track, True, 0, 0, 0, 0, wire.clock()) + label)

    def handle(self, kind: int, fields: bytes) -> None:
        if kind == wire.FRAME and fields[69:71] == b'["':
            self.got.append(Frame(time.monotonic(), *json.loads(fields[69:])))
        if kind == wire.MEETING and (state := json.loads(fields))["standing"] == "admitted":
            if (place := (state.get("rooms", {}).get("own", 0), state.get("audience", 0))) != self.place:
                self.place = place
                self.places.append((time.monotonic(), *place))
                self.link.send(SPEAK_TO, struct.pack("<Q", place[1]))

    def senders(self, since: float, is_video: bool) -> str:
        names = {each.speaker for each in list(self.got) if each.at >= since and each.is_video == is_video}
        return "".join(sorted(names))

    def strays(self) -> list[Frame]:
        """What was said to an audience that this user was not in, then or in the second before or after."""
        ends = [since for since, _, _ in self.places[1:]] + [float("inf")]
        return [each for each in self.got if each.said_in != ALL_ROOMS and not any(
            since - 1 <= each.at <= until + 1
            and (audience == each.audience or room in (0, ALL_ROOMS) and each.said_in == 0)
            for (since, room, audience), until in zip(self.places, ends))]


def expect(talkers: dict[str, Talker], what: str, *groups: str, everywhere: str = "", after: float = 3) -> None:
    """In the second that begins so long from now, each hears and sees just the others of its group."""
    time.sleep(after)
    began = time.monotonic()
    time.sleep(1)
    for group in groups:
        for name in group:
            wanted = "".join(sorted(set(group + everywhere) - {name}))
            got = [talkers[name].senders(began, is_video) for is_video in (False, True)]
            need(got == [wanted] * 2, f"{what}: {name} should hear and see {wanted!r}, and does {got}")


def divide(chair: Member, *rooms: Sequence[str]) -> None:
    chair.must("chair", "open-rooms", str(len(rooms)), "--by", "hand")
    for number, names in enumerate(rooms, 1):
        for name in names:
            chair.must("chair", "assign", chair.id_of(name), str(number))


def writes(member: Member, text: str) -> bool:
    """Whether a message to room 1 is confirmed as saved."""
    return member.run("chat", "--room", "1", text).returncode == 0


def readable(member: Member) -> str:
    reads = (["chat"], ["chat", "--saved"], ["minutes"], ["transcript"], ["whisper"], ["chair", "show", "--json"])
    return "".join(member.run(*words).stdout for words in reads)


def on_a_disk(text: str, *folders: str) -> list[str]:
    return [str(file) for folder in folders for file in [*Path(folder).rglob("*"), Path(f"{folder}.txt")]
            if file.is_file() and text.encode() in file.read_bytes()]


@probe
def room_moves(r: Room) -> None:
    """From 3 s after each kind of move, everybody gets just their own room."""
    a, b, c, d, e, f = r.convene("abcdef", "--deadline-ms", "1000")
    talkers = {name: Talker(r, name) for name in "abcdef"}
    expect(talkers, "before", "abcdef", after=5)
    divide(a, "bc", "de")
    expect(talkers, "divided", "af", "bc", "de")
    need(f.run("room", "1").returncode and b.run("room", "2").returncode and f.run("room", "all").returncode,
         "somebody enters a room that is not theirs")
    a.must("room", "1")
    expect(talkers, "a visit", "abc", "de", "f")
    need(any(one["name"] == "a" for one in b.view()["rooms"]["people"]), "a chair visits unseen")
    a.must("room", "all")
    expect(talkers, "to all rooms", "af", "bc", "de", everywhere="a")
    a.must("room", "main")
    a.must("chair", "assign", "c", "2")
    b.must("room", "main")
    expect(talkers, "moved", "abf", "cde")
    divide(a, "cf", "bd")
    expect(talkers, "divided again", "ae", "cf", "bd")
    a.must("chair", "recall")
    expect(talkers, "recalled", "abcdef")


@probe
def room_left(r: Room) -> None:
    """Somebody leaves a room, and then comes back from a cut, a power cut and an old folder."""
    a, b, c, d, e = r.convene("abcde", "--deadline-ms", "1000")
    talkers = {name: Talker(r, name) for name in "abcde"}
    divide(a, "bcd")
    expect(talkers, "divided", "ae", "bcd", after=5)
    r.back_up("b")
    with r.cut("b"):
        b.must("room", "main")
        left = time.monotonic()
        r.stop("b")
        b.start("join")
        time.sleep(3)
    b.wait_for("admitted")
    expect(talkers, "left in a cut, and crashed", "abe", "cd", after=8)
    r.restore("b")
    b.start("join").wait_for("admitted")
    expect(talkers, "back from an old folder", "abe", "cd", after=8)
    need("b" not in talkers["c"].senders(left + 1, False), "b is heard in the room that it has left")
    r.send(signal.SIGSTOP, "d")
    a.must("chair", "assign", "d", "main")
    time.sleep(3)
    moved = time.monotonic()
    given(writes(c, "said once d was out"), "c cannot write")
    r.send(signal.SIGCONT, "d")
    expect(talkers, "moved out while paused", "abde", "c", after=8)
    need("c" not in talkers["d"].senders(moved, False), "d hears the room from which it was moved while paused")
    need("once d was out" not in readable(d), "d reads the room from which it was moved while paused")


@probe
def room_storm(r: Room) -> None:
    """Drawn moves among kills, pauses and cuts. No frame or message reaches anybody outside its audience."""
    draw, names = random.Random(r.seed), "abcdefg"
    a = r.convene(names, "--deadline-ms", "1000")[0]
    talkers = {name: Talker(r, name) for name in names}
    a.must("chair", "open-rooms", "2", "--by", "choice")
    for _ in range(12):
        victims, fault = draw.sample(names[1:], 2), draw.choice(["kill", "pause", "cut"])
        heal = r.sever(victims) if fault == "cut" else None
        if not heal:
            r.stop(victims[0]) if fault == "kill" else r.send(signal.SIGSTOP, victims[0])
        for _ in range(3):
            who, room = draw.choice(names), draw.choice(["main", "1", "2"])
            if draw.random() < 0.1:
                a.do("open_rooms", count=2, by="choice")
            elif who == victims[0] and not heal or draw.random() < 0.4:
                a.do("assign", who=who, room=room)
            else:
                r[who].do("room", room=room)
            time.sleep(draw.uniform(0, 1.5))
        heal() if heal else r.start(victims[0], "join") if fault == "kill" else r.send(signal.SIGCONT, victims[0])
        time.sleep(draw.uniform(1, 3))
    time.sleep(8)
    rooms = {name: r.view(name)["rooms"]["own"] for name in names}
    groups = ["".join(name for name in names if rooms[name] == room) for room in range(3)]
    expect(talkers, "at the end", *groups, after=0)
    given(sum(each.said_in > 0 for one in talkers.values() for each in one.got) > 1000, "little was said in rooms")
    for name, one in talkers.items():
        need(not (strays := one.strays()), f"{name} got {len(strays)} stray frames: {strays[:1]}, {one.places}")


@probe
def room_chat(r: Room) -> None:
    """A room's messages outlast a crash of all, and no read shows them to anybody who was not there."""
    a, b, c, d, e = r.convene("abcde")
    r.start("f", "join", r.invitation, "--relay")
    divide(a, "bc", "d")
    given(soon(lambda: len(b.view()["rooms"].get("people", [])) == 2), "b is not in its room")
    need(writes(b, "the first secret"), "a room's message is not saved")
    Path("plan.txt").write_text("a secret plan")
    need(b.run("file", "send", "plan.txt").returncode == 1, "a file is taken in a room")
    a.must("chair", "assign", "c", "2")
    a.must("chair", "assign", "e", "1")
    time.sleep(2)
    need(writes(b, "the second secret"), "a room's message is not saved")
    a.must("room", "1")
    need(writes(a, "five minutes"), "a chair who visits cannot write")
    r.stop(*"abcdef")
    for name in "abcde":
        r.start(name, "join")
    r.start("f", "join", "--relay")
    r.meet("abcde")
    a.must("chair", "recall")
    r.start("g", "join", r.invitation).wait_for("admitted")
    for name, wanted in dict(a=[], b=["first", "second"], c=["first"], d=[], e=["second"], f=[], g=[]).items():
        text = readable(r[name])
        got = [each for each in ("first", "second") if f"{each} secret" in text]
        need(got == wanted, f"{name} reads {got}")
    need(not on_a_disk(" secret", *"adfg"), "a room's message is on an outsider's disk")


@probe
def room_guest(r: Room) -> None:
    """A guest talks and writes in a room that is recalled while its host is dead, paused or cut off."""
    gather(r, hosts="b", others="cd")
    a, host, page = r["a"], r["b"], Browser(r, "guest")
    Speaker(r, "d")
    who, outside, inside = page.visit("b"), [Listener(r, name) for name in "ab"], Listener(r, "d")
    page.press("Chat")
    for fault in ("kill", "pause", "cut"):
        divide(a, ["d", "guest"])
        page.use("#room-chip", "Room 1", "0")
        began = time.monotonic()
        page.press("Unmute")
        need(soon(lambda: inside.count(who, began) > 20), "a guest is not heard in its room")
        heal = cut_from_members(r, "b") if fault == "cut" else None
        if not heal:
            r.stop("b") if fault == "kill" else r.send(signal.SIGSTOP, "b")
        page.submit("#chat-text", "a secret")
        a.must("chair", "recall")
        time.sleep(3)
        heal() if heal else host.start("join") if fault == "kill" else r.send(signal.SIGCONT, "b")
        need(soon(lambda: page.has("button", "Unmute"), 30), f"{fault}: the recall leaves the microphone on")
        before = page.run("decoded")
        need(soon(lambda: page.run("decoded") > before + 100, 30), f"{fault}: the guest is deaf after the recall")
        need(not any(who in each.since(began + 0.5) for each in outside), f"{fault}: the guest is heard outside")
        need("a secret" not in readable(a) + readable(host), f"{fault}: the guest's message is read outside its room")


@probe
def interpreter(r: Room) -> None:
    """Two interpreters, listeners who change their minds, and a crash."""
    a, b, c, d, e = r.convene("abcde", "--deadline-ms", "1000")
    talkers = {name: Talker(r, name) for name in "abcde"}

    def hear(what: str, **wanted: str) -> None:
        time.sleep(4)
        for name, voices in wanted.items():
            got = talkers[name].senders(time.monotonic() - 1, False)
            need(got == voices, f"{what}: {name} should hear {voices!r}, and hears {got!r}")

    a.must("chair", "interpreter", "b", "Kreyòl")
    a.must("chair", "interpreter", "c", "Français")
    given(soon(lambda: len(d.view().get("interpreters", [])) == 2), "d knows of no interpreters")
    d.must("listen", "Kreyòl")
    hear("chosen", a="de", b="ade", c="ade", d="abe", e="ad")
    d.must("listen", "Français")
    crashed = time.monotonic()
    r.stop("b")
    b.start("join").wait_for("admitted")
    e.must("listen", "Kreyòl")
    time.sleep(3)
    hear("changed", a="de", d="ace", e="abd")
    need(talkers["a"].senders(crashed, False) == "de", "an interpreter who restarts is heard on the floor")
    d.must("listen")
    a.must("chair", "interpreter", "b")
    hear("ended", a="bde", d="abe", e="abd")


@probe
def private_word(r: Room) -> None:
    """Words to a reader who is there, paused, cut off and dead, and to the chairs."""
    a, b, c, d, e = r.convene("abcde")
    a.must("chair", "appoint", "e")
    need(b.run("whisper", "c", "hush one").returncode == 0 and "hush one" in c.must("whisper"), "a word does not come")
    need(b.run("whisper", "--chairs", "hush two").returncode == 0, "a word to the chairs is not delivered")
    need(soon(lambda: all("hush two" in chair.must("whisper") for chair in (a, e))), "a chair lacks that word")
    a.must("chair", "dismiss", "e")
    a.must("chair", "appoint", "d")
    time.sleep(1)
    need("hush" not in readable(d), "a later chair reads an earlier word")
    b.must("whisper", "--chairs", "hush three")
    need(not any(word in readable(e) for word in ("hush one", "hush three")), "a dismissed chair reads a word")
    need("hush one" not in readable(a) and "hush two" not in readable(c), "somebody reads another's word")
    who = b.id_of("c")
    r.send(signal.SIGSTOP, "c")
    need(b.run("whisper", who, "hush four").returncode == 1, "a word to a paused node is delivered")
    r.send(signal.SIGCONT, "c")
    given(soon(lambda: b.run("whisper", who, "hush five").returncode == 0, 30), "c does not come back")
    with r.cut("c"):
        need(b.run("whisper", who, "hush six").returncode == 1, "a word across a cut is delivered")
    given(soon(lambda: b.run("whisper", who, "hush seven").returncode == 0, 30), "c does not come back")
    r.stop("c")
    need(b.run("whisper", who, "hush eight").returncode == 1, "a word to a dead node is delivered")
    need("hush" not in c.start("join").wait_for("admitted").must("whisper"), "a word outlasts its reader's node")
    need(not (files := on_a_disk("hush ", *"abcde")), f"a word is in {files}")

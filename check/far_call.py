"""A call with people behind long lines, and the record of each frame that its members and pages sent and played.

Times are seconds of the one wall clock that they all share. A member has played a frame if it read it by `play_by`,
and a page if it gave it to a decoder.
"""
import json
import struct
import subprocess
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import wire
from basics import sh
from browser import Chromium, Tab, wire_browsers
from probes_meeting import ivf_frames
from probes_rooms import SPEAK_TO
from room import HERE, Room, given, need, soon
from voices import Listener

LOSS = "meta l4proto udp numgen random mod 100 < 2 drop"
ROUNDING_S = 0.002  # a page's clock has whole milliseconds
DRAWN_WITHIN_S = 0.3  # what a page or a client knows, it shows by then
MOVES_WITHIN_S = 1
SERVED = 0.9  # the promise of 98% is for whole calls, and these spans last seconds
OPUS, VP8 = 3, 1
SILENCE = zlib.crc32(b"\xf8\xff\xfe")  # a page that was held up marks the gap with it, past its encoder


class Sent(NamedTuple):
    at: float
    crc: int
    stream: str  # its track, and which encoder


class Played(NamedTuple):
    at: float  # for a member, the latest moment at which it was allowed to
    crc: int


class Shown(NamedTuple):
    at: float
    room: int
    own_ms: int  # a member's deadline, or a page's extension
    labels: dict[str, int]  # the deadline beside each far partner's name


class Line:
    """A machine behind a wire with that round trip, which loses 2% of its datagrams each way."""

    def __init__(self, r: Room, number: int, round_trip_ms: int) -> None:
        self.r, self.number, self.ip = r, number, f"198.19.{number}.2"
        home = r.launch("lines.txt", "unshare", "--net", "sh", "-c", "echo; exec sleep 900", stdout=subprocess.PIPE)
        home.stdout.readline()
        self.inside = ["nsenter", "-n", "-t", str(home.pid)]
        sh(f"ip link add far{number} up arp off type veth peer eth0 netns {home.pid} && "
           f"ip link add near{number} up arp off type veth peer to{number} && ip link set to{number} up && "
           f"ip address add 198.19.{number}.1/24 dev to{number}")
        r.afterwards.callback(subprocess.call, ["ip", "link", "delete", f"near{number}"])
        self.run(f"ip link set lo up; ip link set eth0 addrgenmode none; ip address add {self.ip}/24 dev eth0; "
                 f"ip link set eth0 up; ip route add default via 198.19.{number}.1; "
                 f"nft 'table ip loss {{ chain in {{ type filter hook input priority 0; iif eth0 {LOSS}; }}; }}'")
        self.wire: subprocess.Popen[bytes] | None = None
        self.stretch(round_trip_ms)

    def run(self, script: str) -> None:
        subprocess.run([*self.inside, "sh", "-ec", script], check=True)

    def stretch(self, round_trip_ms: int) -> None:
        ends = [f"far{self.number}", f"near{self.number}"]
        longer = self.r.launch("lines.txt", "python3", HERE.parent / "web/test/harness/wire.py", *ends,
                               str(round_trip_ms / 2), stdout=subprocess.PIPE)
        given(longer.stdout.readline(), "no wire")
        self.cut()
        self.wire = longer

    def cut(self) -> None:
        """Until the next `stretch`."""
        if self.wire:
            self.wire.kill()


class Party:
    name: str
    sent: list[Sent]
    played: list[Played]
    shown: list[Shown]

    def begin_record(self, name: str) -> None:
        self.name, self.sent, self.played, self.shown = name, [], [], []

    def collect(self) -> None:
        pass

    def views(self, since: float, until: float) -> list[Shown]:
        shown = list(self.shown)
        ends = [each.at for each in shown[1:]] + [float("inf")]
        return [each for each, end in zip(shown, ends) if each.at <= until and end >= since]


class Member(Listener, Party):
    """A client that watches all, and while it `talks` sends speech and ten key frames a second."""

    def __init__(self, r: Room, node: str, talks: bool = True) -> None:
        self.begin_record(node)
        self.talks, self.ticks = talks, 0
        sh(f"ffmpeg -v error -y -f lavfi -i testsrc2=64x36:r=10:d=1 -c:v libvpx -g 1 -crf 63 -b:v 60k {node}.ivf")
        self.pictures = list(ivf_frames(f"{node}.ivf"))
        super().__init__(r, node)

    def begin(self, link: wire.Link) -> None:
        self.link, self.room, self.deadline_ms = link, -1, 0
        self.extensions: dict[str, int] = {}
        link.send(wire.FOLLOW)
        link.send(wire.WATCH, b"\1")
        if self.talks:
            link.send(wire.SET_MICROPHONE, b"\1")
            link.send(wire.SET_CAMERA, struct.pack("<?II", True, 100, 200))

    def tick(self, link: wire.Link, frame: bytes) -> None:
        self.ticks += 1
        if self.ticks % 5 == 0:
            link.send(wire.GET_STATUS)
        if not self.talks or self.room < 0:
            return
        link.send(wire.SET_LEVEL, b"\x14")
        self.publish(wire.SPEECH, OPUS, frame)
        if self.ticks % 5 == 0:
            self.publish(wire.VIDEO, VP8, self.pictures[self.ticks // 5 % len(self.pictures)])

    def publish(self, track: int, codec: int, data: bytes) -> None:
        data += f"{self.name}{self.ticks:06}".encode()
        self.link.send(wire.PUBLISH, struct.pack("<B?BBHqq", track, True, 0, codec, 0, 0, wire.clock()) + data)
        self.sent.append(Sent(time.time(), zlib.crc32(data), "speech" if track == wire.SPEECH else "video"))

    def handle(self, kind: int, fields: bytes) -> None:
        if kind == wire.FRAME:
            now, left_us = time.time(), struct.unpack_from("<q", fields, 61)[0] - wire.clock()
            if left_us >= 0:
                self.played.append(Played(now + left_us / wire.S, zlib.crc32(fields[69:])))
            return
        if kind == wire.STATUS:
            self.deadline_ms = round(json.loads(fields)["deadline_ms"])
        if kind == wire.MEETING and (state := json.loads(fields))["standing"] == "admitted":
            self.extensions = {each["name"]: each["extension_ms"] for each in state["people"] if "extension_ms" in each}
            self.room = state.get("rooms", {}).get("own", 0)
            self.link.send(SPEAK_TO, struct.pack("<Q", state.get("audience", 0)))
        view = self.room, self.deadline_ms, {name: self.deadline_ms + ms for name, ms in self.extensions.items()}
        if self.deadline_ms and self.room >= 0 and (not self.shown or self.shown[-1][1:] != view):
            self.shown.append(Shown(time.time(), *view))


class Page(Tab, Party):
    """A guest, whose camera and microphone give what no other's do."""

    def __init__(self, r: Room, name: str, line: Line | None = None, flags: str = "") -> None:
        self.begin_record(name)
        hertz = 250 + zlib.crc32(name.encode()) % 400
        sh(f"ffmpeg -v error -f lavfi -i testsrc2=320x180:r=15:d=7,hue={hertz} -pix_fmt yuv420p {name}.y4m -f lavfi -i "
           f"'aevalsrc=0.5*sin(2*PI*({hertz}+200*sin(9*t))*t)*(0.3+0.7*abs(sin(7*t))):d=7:s=48000' -map 1 {name}.wav")
        flags += f" --use-file-for-fake-video-capture={name}.y4m --use-file-for-fake-audio-capture={name}.wav"
        super().__init__(Chromium(r, name, flags, wrap=line.inside if line else ()), (HERE / "witness.js").read_text())

    def collect(self) -> None:
        for kind, at_ms, *rest in json.loads(self.run("JSON.stringify(witnessed.splice(0))") or "[]"):
            if kind == "shown":
                self.shown.append(Shown(at_ms / 1000, rest[0], rest[1], dict(rest[2])))
            elif kind == "sent":
                self.sent.append(Sent(at_ms / 1000, *rest))
            else:
                self.played.append(Played(at_ms / 1000, *rest))

    def reload(self) -> None:
        self.run("window.isReloading = true")
        self.collect()
        super().reload()

    def open(self, panel: str) -> None:
        control = f"document.querySelector('[data-action={panel}]')"
        opens = f"!{control}.hidden && ({control}.ariaExpanded == 'true' || !{control}.click())"
        given(soon(lambda: self.run(opens), 30), f"{self.name} has no {panel}")

    def extend(self, ms: int) -> None:
        self.open("devices")
        self.choose("#extension", ms)

    def go_on_air(self) -> None:
        for on, off in (("Start camera", "Stop camera"), ("Unmute", "Mute")):
            for _ in range(10):
                self.has("button", on, "it.click()")
                if soon(lambda: self.has("button", off), 4):
                    break
            else:
                given(False, f"{self.name} cannot press {on}: {self.text('body')!r}")


class Call:
    """Its parties, and the meeting's deadline as the story has set it."""

    def __init__(self, r: Room) -> None:
        wire_browsers(r)
        sh("echo 1 >/proc/sys/net/ipv4/ip_forward")
        r.filter("loss", f"table ip loss {{ chain in {{ type filter hook input priority 0; {LOSS}; }}; }}")
        self.parties: dict[str, Party] = {}
        self.deadlines = [(0.0, 150)]
        self.began, self.shortfalls = time.time(), list[str]()

    def add(self, *parties: Party) -> None:
        self.parties |= {each.name: each for each in parties}

    def pairs(self, since: float = 0) -> Iterator[tuple[Party, Played, Party | None, Sent | None]]:
        """Each frame that was played, with the latest that was sent with those bytes."""
        sendings = defaultdict(list)
        for party in self.parties.values():
            party.collect()
        played = [(party, each) for party in self.parties.values() for each in list(party.played)
                  if each.at >= since and each.crc != SILENCE]
        for party in self.parties.values():
            party.collect()
            for each in list(party.sent):
                sendings[each.crc].append((each, party))
        for viewer, frame in played:
            same = [each for each in sendings[frame.crc] if each[0].at <= frame.at + DRAWN_WITHIN_S]
            if not same:
                yield viewer, frame, None, None
            elif len({party for _, party in same}) == 1:
                yield viewer, frame, same[-1][1], same[-1][0]

    def shares(self, seconds: float) -> dict[tuple[str, str, str], float]:
        """The played share of the next seconds, by source, viewer and track. A camera counts by its better size."""
        since = time.time()
        time.sleep(seconds + 1.5)
        got = Counter((source.name, viewer.name, sent.stream) for viewer, _, source, sent in self.pairs(since)
                      if source and sent and since <= sent.at < since + seconds)
        shares = defaultdict[tuple[str, str, str], float](float)
        for (source, viewer, stream), count in got.items():
            of = sum(each.stream == stream and since <= each.at < since + seconds for each in self.parties[source].sent)
            pair = source, viewer, stream.split()[0]
            shares[pair] = max(shares[pair], count / of)
        return shares

    def expect(self, what: str, *groups: Sequence[str], within: float = 20,
               apart: Sequence[tuple[str, str]] = ()) -> None:
        """In some 4 s that begin within that time, all in each group hear and see each other, and nobody else.

        `apart` has sources and viewers of one group between whom nothing may pass.
        """
        talks = lambda name: getattr(self.parties[name], "talks", True)
        wanted = {(source, viewer, track) for group in groups for source in group for viewer in group
                  for track in ("speech", "video") if source != viewer and talks(source)}
        wanted -= {(*pair, track) for pair in apart for track in ("speech", "video")}
        began, named = time.time(), {name for group in groups for name in group}
        while True:
            waited, shares = time.time() - began, self.shares(4)
            short = {" ".join(pair): f"{shares[pair]:.0%}" for pair in sorted(wanted) if shares[pair] < SERVED}
            strays = [pair for pair in shares if pair not in wanted and named >= set(pair[:2])]
            if not (short or strays) or time.time() - began > within:
                break
        speech, video = (min((shares[pair] for pair in wanted if pair[2] == track), default=1)
                         for track in ("speech", "video"))
        print(f"  {what}: after {waited:.0f} s the worst pairs play {speech:.0%} of speech and {video:.0%} of video",
              flush=True)
        need(not strays, f"{what}: these are played: {strays}")
        if short:
            self.shortfalls.append(f"{what}: {short}")

    def allowed_ms(self, source: Party, viewer: Party, since: float, until: float) -> int:
        views = viewer.views(since, until + DRAWN_WITHIN_S)
        ends = [at for at, _ in self.deadlines[1:]] + [float("inf")]
        meetings = max(ms for (at, ms), end in zip(self.deadlines, ends) if at <= until and end >= since)
        own = lambda view: view.own_ms + meetings * isinstance(viewer, Page)
        return max((view.labels.get(source.name) or own(view) for view in views), default=meetings)

    def judge(self) -> None:
        """No frame was wrong, later than its viewer was shown, or from another room. And all were served."""
        faults, worst, count = defaultdict(list), defaultdict[str, float](float), 0
        for viewer, frame, source, sent in self.pairs():
            count, when = count + 1, f"at {frame.at - self.began:.1f} s"
            if not source or not sent:
                faults[f"{viewer.name} plays what nobody sent"].append(when)
                continue
            pair, allowed = f"{source.name} to {viewer.name}", self.allowed_ms(source, viewer, sent.at, frame.at)
            worst[f"{pair} ({allowed})"] = max(worst[f"{pair} ({allowed})"], frame.at - sent.at)
            if frame.at - sent.at > allowed / 1000 + ROUNDING_S:
                faults[f"{pair} is late"].append(f"{sent.stream} {when}: {frame.at - sent.at:.3f} s of {allowed} ms")
            said_in = {view.room for view in source.views(sent.at - ROUNDING_S, sent.at)}
            heard_in = {view.room for view in viewer.views(sent.at - MOVES_WITHIN_S, frame.at + MOVES_WITHIN_S)}
            if said_in and heard_in and not said_in & heard_in:
                faults[f"{pair} crosses rooms"].append(f"{sent.stream} {when}: from {said_in} to {heard_in}")
        print(f"  {count} frames played; the latest, in ms (of those allowed):",
              ", ".join(f"{pair} {1000 * late:.0f}" for pair, late in sorted(worst.items())), flush=True)
        told = [f"{fault} {len(cases)} times, from {cases[0]} to {cases[-1]}" for fault, cases in faults.items()]
        need(not told and not self.shortfalls, "; ".join(told + self.shortfalls))
        given(count > 1000, "little was played")

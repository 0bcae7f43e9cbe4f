"""From a meeting's fourth new link on, each new link puts out those who are in, until their page of its roll has come.

Eight nodes and 150 guests. One member speaks. The chair has 600 kbit/s, and replaces the link four times.
plain    No fault. Members are sent to the waiting room for a moment, and speech is lost.
crash    The chair is killed as soon as the fourth link is `done`. Members then stay in the waiting room.
Control: the same, at the third link.
"""

import contextlib
import json
import os
import struct
import time

import wire
from basics import background, given, soon


MEMBERS = "bcdefgh"


def story(r, control, variant):
    out, guests_out, heard, standing, guests = set(), set(), {name: [] for name in MEMBERS}, {}, {}

    def client(name):
        with contextlib.suppress(OSError), r[name].api(200) as api:
            api.send(wire.FOLLOW)
            api.send(wire.WATCH, b"\1")
            for number in range(50 * (name in "fgh")):
                api.send(wire.SET_GUEST, struct.pack("<I", number) + os.urandom(32) + b"\0caller")
            while True:
                kind, body = api.expect(wire.FRAME, wire.MEETING, wire.GUEST)
                if kind == wire.FRAME:
                    heard[name].append(time.monotonic())
                elif kind == wire.MEETING:
                    standing[name] = json.loads(body)["standing"]
                    out.update([name] * (standing[name] not in ("admitted", "catching_up")))
                elif kind == wire.GUEST:
                    guests[name, body[:4]] = body[36]
                    guests_out.update([(name, body[:4])] * (body[36] in (2, 3)))

    def speak():
        with contextlib.suppress(OSError), r["b"].api() as api:
            api.send(wire.SET_MICROPHONE, b"\1")
            for _ in range(8000):
                api.send(
                    wire.PUBLISH,
                    struct.pack("<B?BBHqq", 1, True, 0, 0, 0, 0, time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000)
                    + bytes(60),
                )
                out.update(["b"] * (b"waiting room" in api.expect(wire.REFUSED, wire.PUBLISHED)[1]))
                time.sleep(0.02)

    r["a"].cap = 600
    r.convene("afgh")
    for name in "fgh":
        background(client, name)
    given(soon(lambda: list(guests.values()).count(1) == 150, 40), "the guests do not get in")
    link = r.invite("f")
    r["a"].leave()
    for name in "bcde":  # they first come to a call that the chair misses
        r.start(name, "join", link)
    r.meet(MEMBERS)
    time.sleep(3)
    for name in "bcde":
        r[name].leave()
    r.start("a", "host")
    r.meet("afgh")
    given(soon(lambda: r["a"].do("new_link")[0]), "the first link")
    time.sleep(3)
    for name in "bcde":
        r.start(name, "join")
    r.meet("a" + MEMBERS)
    for name in "bcde":
        background(client, name)
    background(speak)
    given(soon(lambda: all(heard[name] for name in MEMBERS[1:])), "the speaker is not heard")
    for _ in range(1 if control else 2):
        r["a"].must("chair", "new-link")
        time.sleep(5)
    given(not out and not guests_out, f"somebody is out before the last link: {out}")
    began = time.monotonic()
    given(soon(lambda: r["a"].do("new_link")[0]), "the last link")
    if variant == "crash":
        r.stop("a")
    time.sleep(30 if variant == "crash" else 12)
    silence = max(
        later - earlier
        for name in MEMBERS[1:]
        for times in [[began] + [t for t in heard[name] if t > began] + [time.monotonic()]]
        for earlier, later in zip(times, times[1:])
    )
    still = [name for name in MEMBERS if standing[name] != "admitted"]
    seen = (
        f"{len(out)} of 7 members and {len(guests_out)} of 150 guests were sent to the waiting room; speech "
        f"stopped for up to {silence:.1f} s; "
        f"in the end {len(still)} members and {150 - list(guests.values()).count(1)} guests are out"
    )
    return (still or list(guests.values()).count(1) < 150) if variant == "crash" else (out or guests_out), seen

"""`tidemesh vote` prints a part of the result as whole, while the node knows that it is still fetching.

d has 400 kbit/s, and its microphone on. Beyond a cut 1,000 of its guests vote. After the cut these ballots take
minutes to come.
Some 20 s in, or else after two minutes, `vote` exits 0 with a small part of them.
Control: nobody's line is thin.
"""

import contextlib
import json
import os
import struct
import time

import wire
from basics import background, given, soon


def speak(r, name):
    with contextlib.suppress(OSError), r[name].api() as api:
        api.send(wire.SET_MICROPHONE, b"\1")
        for _ in range(10_000):
            api.send(
                wire.PUBLISH,
                struct.pack("<B?BBHqq", 1, True, 0, 0, 0, 0, time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000)
                + bytes(60),
            )
            api.expect(wire.REFUSED, wire.PUBLISHED)
            time.sleep(0.04)


def listen(r, name):
    with contextlib.suppress(OSError), r[name].api(400) as api:
        api.send(wire.WATCH, b"\1")
        api.expect()


def story(r, control):
    r["d"].cap = r["e"].cap = 20000 if control else 400
    r.convene("abd")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(soon(lambda: r["d"].vote(question)), "the question does not spread")
    r["a"].must("vote", "Yes")
    for work, name in ((speak, "d"), (listen, "a")):
        background(work, r, name)
    time.sleep(2)
    with r.cut("ab"):
        r.start("e", "join", r.invite("d"))
        given(
            soon(lambda: r.view("e")["standing"] == "admitted" and r.view("d")["standing"] == "admitted"),
            "e does not get in",
        )
        r["d"].must("vote", "No")
        with r["d"].api() as api:
            for _ in range(20):
                for number in range(50):
                    api.send(
                        wire.SET_GUEST,
                        struct.pack("<I", number) + os.urandom(32) + b"\0" + b"A caller with a name of a usual length",
                    )
                inside = set()
                while len(inside) < 50:
                    body = api.expect(wire.GUEST)[1]
                    inside |= {body[:4]} if body[36] == 1 else set()
                for number in range(50):
                    api.send(wire.GUEST_VOTE, struct.pack("<IQB", number, int(question, 16), 2))
                time.sleep(0.3)
                for number in range(50):
                    api.send(wire.DROP_GUEST, struct.pack("<I", number))
                api.send(wire.GET_CLOCK)
                api.expect(wire.CLOCK)
        time.sleep(11)
        code, out, _ = r["d"].run("vote", "--json")  # 3, since a and b are silent
        whole = json.loads(given(code in (0, 3) and out, "no result at d"))["counts"]
        given(whole[0] == 1 and whole[1] > 900, f"d has only {whole}")
    healed = time.monotonic()
    given(soon(lambda: "e" in [p["name"] for p in r.view("a")["people"]], 30), "the cut does not heal")
    time.sleep(3)
    while time.monotonic() < healed + 150:
        for name in "ab":
            if r[name].do("votes")[1]["votes_complete"] and (vote := r[name].vote(question)):
                after, visits = time.monotonic() - healed, r[name].run("attendance")
                return (
                    vote["counts"] != whole,
                    f"{after:.0f} s after the cut `vote` exits 0 with {vote['counts']} for {whole}; `attendance` exits "
                    f"{visits[0]}: {visits[2].strip()[:170]!r}",
                )
        time.sleep(0.3)
    return False, "`vote` goes on failing while the ballots are on their way"

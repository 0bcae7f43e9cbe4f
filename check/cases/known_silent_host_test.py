"""A guest visits a relay that is cut off and then crashes. The visit is pending, and must come once that relay is back.

Control: the host is a member.
"""

import os
import struct
import time

import wire
from basics import given, soon


def story(r, control):
    r.convene("abc")
    for name in "de":
        r.start(name, "join", r.invitation, *["--relay"] * (not control))
    given(soon(lambda: all(r.view(name)["attendance_complete"] for name in "de")), "the relays do not get in")
    time.sleep(3)
    with r.cut("de"):
        time.sleep(6)
        with r["d"].api() as api:
            api.send(wire.SET_GUEST, struct.pack("<I", 1) + os.urandom(32) + b"\0Gita")
            while api.expect(wire.GUEST)[1][36] != 1:
                pass
            time.sleep(4)
            r.stop(*"de")
    time.sleep(30)
    r.start("d", "join", r.invitation, *["--relay"] * (not control))
    has_come = soon(lambda: "Gita" in [row["name"] for row in r["a"].table("attendance")], 20)
    return not has_come, f"20 s after its host's return the guest is {'there' if has_come else 'missing'}"

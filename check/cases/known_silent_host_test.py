"""Known: the attendance lacks a guest's visit with no warning, if its host was a relay with nobody at it when it lost
touch.

Control: the host is a member, and so is warned of.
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
    host = r["d"].id()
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
    code, out, err = r["a"].run("attendance")
    return (
        "Gita" not in out and (code != 3 or host[:8] not in err),
        f"the guest is {'there' if 'Gita' in out else 'missing'}; exit {code}, warning {err.strip()!r}",
    )

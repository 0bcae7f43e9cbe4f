"""A host corrects its own arrival once it learns that its clock is wrong, but not its guests'. Their rows are hours
off, with no warning.

The host's clock is two hours slow. A guest comes while the host is the only node. Three members come, and the guest
leaves.
Control: the clock is right.
"""

import csv
import os
import struct
import time
from datetime import datetime

import wire


def seconds(text):
    return int(datetime.fromisoformat(text).timestamp())


def story(r, control):
    r.set_clock("a", 0 if control else -7200)
    r.convene("a")
    with r["a"].api() as api:
        api.send(wire.SET_GUEST, struct.pack("<I", 1) + os.urandom(32) + b"\0guest")
        while api.expect(wire.GUEST)[1][36] != 1:
            pass
        came = time.time()
        for name in "bcd":
            r.start(name, "join", r.invitation)
        r.meet("abcd")
        time.sleep(12)
        api.send(wire.DROP_GUEST, struct.pack("<I", 1))
        stayed = time.time() - came
        time.sleep(5)
    code, out, err = r["c"].run("attendance")
    rows = {row["name"]: row for row in csv.DictReader(out.splitlines())}
    off = {name: round(seconds(rows[name]["arrived"]) - came) for name in ("a", "guest")}
    return (
        abs(off["guest"]) > 30,
        f"the guest stayed {stayed:.0f} s, and is shown for "
        f"{seconds(rows['guest']['left']) - seconds(rows['guest']['arrived'])} s, ending "
        f"{rows['guest']['end']!r}; arrivals are off by {off}; exit {code}, warning {err.strip()!r}",
    )

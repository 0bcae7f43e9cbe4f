"""A host's clock is two hours fast as it starts, and is set right before anybody comes. Its row stays two hours off,
with no warning.

Control: the clock is never set right. The members' date then corrects the row.
"""

import csv
import time
from datetime import datetime
from pathlib import Path

from basics import given


def seconds(text):
    return int(datetime.fromisoformat(text).timestamp())


def story(r, control):
    r.set_clock("a", 7200)
    r.machine("a", set_right=Path("a.right").resolve())
    r.convene("a")
    came = time.time()
    time.sleep(2)
    if not control:
        Path("a.right").touch()
    time.sleep(3)
    for name in "bcd":
        r.start(name, "join", r.invitation)
    r.meet("abcd")
    time.sleep(12)
    went = time.time()
    r["a"].leave()
    time.sleep(3)
    code, out, err = r["c"].run("attendance")
    rows = given([row for row in csv.DictReader(out.splitlines()) if row["name"] == "a"], "no row")
    off = [round(seconds(rows[-1]["arrived"]) - came), round(seconds(rows[-1]["left"]) - went)]
    return (
        max(map(abs, off)) > 30,
        f"a's arrival and leaving are off by {off} s, ending {rows[-1]['end']!r}; exit {code}, warning {err.strip()!r}",
    )

"""A host's clock is two hours slow. A guest comes and goes, the clock is set right, and only then do members come.

Both visits must be dated rightly, with one row each. Control: the clock is right throughout.
"""

import time
from datetime import datetime
from pathlib import Path

from basics import given, soon
from browser import Chromium, Tab, gather, guest_link
from room import Room


def story(r: Room, control: bool) -> tuple[bool, str]:
    r.set_clock("a", 0 if control else -7200)
    r.machine("a", set_right=Path("a.right").resolve())
    came = {"a": time.time()}
    gather(r, hosts="a")
    tab = Tab(Chromium(r, "guest")).join(guest_link(r.invite("a")), "Gil")
    r["a"].id_of("Gil")
    came["Gil"] = time.time()
    time.sleep(3)
    tab.press("Leave")
    given(soon(lambda: not r["a"].find("Gil"), 30), "the guest does not leave")
    Path("a.right").touch()
    time.sleep(3)
    for name in "bcd":
        r.start(name, "join", r.invite("a"))
    r.meet("abcd")
    rows = [row for row in r["c"].table("attendance") if row["name"] in came]
    off = [(row["name"], round(datetime.fromisoformat(row["arrived"]).timestamp() - came[row["name"]])) for row in rows]
    return len(off) != 2 or any(abs(seconds) > 30 for _, seconds in off), f"the arrivals are off by {off} s"

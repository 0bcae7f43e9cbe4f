"""The attendance says `admitted: no` of a visit in which nobody served that person against an order.

A chair whose clock is an hour slow is first in at the next call, and removes d. d's earlier, rightful visit is
marked.
Control: the clock is right.
"""

import time


def story(r, control):
    r.set_clock("a", 0 if control else -3600)
    r.convene("abcd")
    d = r["d"].id()
    time.sleep(4)
    for name in "dcba":
        r[name].leave()
    time.sleep(2)
    r.start("a", "host")
    r["a"].must("chair", "remove", d)
    for name in "bc":
        r.start(name, "join")
    r.meet("abc")
    time.sleep(15)
    rows = [
        [row[key] for key in ("arrived", "left", "end", "admitted")]
        for row in r["b"].table("attendance")
        if row["name"] == "d"
    ]
    return any(row[3] == "no" for row in rows), f"d's rows are {rows}"

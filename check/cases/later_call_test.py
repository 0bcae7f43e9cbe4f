"""The record, as a later call gives it.

missed   Two of four miss a day's call, and are first in on the next day. Control: a third comes.
vote     Two vote in a minute's call, and the other two then close that vote. Control: a third comes.
ran-on   The same, but the second of those has run on alone, and was cut off meanwhile. Control: a third comes.
crashed  Somebody crashes and never returns. The next day's saved transcript is whole. Control: they leave.
"""

import contextlib
import json
import time

DAY = 86400


def meet_again(r, names, day):
    for name in names:
        if name in r.nodes:
            continue
        r.set_clock(name, day * DAY)
        r.start(name, *(("host",) if name == "a" else ("join",)))
    r.meet(names)
    time.sleep(2)


def part(r, names):
    for name in reversed(names):
        r[name].leave()


def story(r, control, variant):
    r.cap = 0
    r.convene("abcd")
    r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    r["a"].must("vote", "Yes")
    time.sleep(3)
    if variant == "crashed":
        r["d"].leave() if control else r.stop("d")
        time.sleep(45)  # until the others have given it up
        part(r, "abc")
        meet_again(r, "abc", 1)
        r["a"].must("chair", "captioner", "a")
        r["a"].must("caption", typed="Go by boat.\n")
        part(r, "abc")
        code, lines, why = r["a"].transcript()
        return code != 0 or len(lines) != 1, f"`transcript` gives {lines}, exits {code}, and says {why!r}"

    stays = "b" if variant == "ran-on" else ""
    part(r, "abcd".replace(stays, ""))
    days = 1 if variant == "missed" else 0
    with r.cut(stays) if stays else contextlib.nullcontext():
        meet_again(r, "cd", days)
        r["c"].must("chat", "Flooded")
        for name in "cd":
            r[name].must("vote", "No")
        part(r, "cd")
    meet_again(r, "abc" if control else "ab", 2 * days)
    if variant == "missed":
        code, out, _ = r["a"].run("chat")
        return (code == 0) != ("Flooded" in out), f"`chat` gives {out!r}, and exits {code}"
    code = r["a"].run("chair", "close-vote")[0]
    counts = json.loads(r["a"].run("vote", "--json")[1])["counts"]
    return (code == 0) != (counts == [1, 2]), f"the vote stands at [1, 2]; the close exits {code} at {counts}"

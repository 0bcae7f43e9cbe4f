"""The record, as a later call gives it.

missed   Two of four miss a day's call, and are first in on the next day. Control: all come.
vote     Two vote in a minute's call, and the other two then close that vote. Control: all come.
ran-on   The same, but the second of those has run on alone, and was cut off meanwhile. Control: all come.
crashed  Somebody crashes and never returns. The next day's saved transcript is whole. Control: they leave.
"""

import contextlib
import json
import time

from basics import given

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
    for name in "cd" * (variant != "crashed"):
        r["a"].must("chair", "appoint", name)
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
    days = 1 if variant == "missed" else 0
    with r.cut(stays) if stays else contextlib.nullcontext():
        time.sleep(6 * len(stays))
        part(r, "cdab".replace(stays, ""))  # so c and d leave last, and keep the record
        meet_again(r, "cd", days)
        given(r["c"].says("Flooded") and all(r[name].casts("No") for name in "cd"), "the two are no majority")
        part(r, "cd")
    meet_again(r, "abcd" if control else "ab", 2 * days)
    if variant == "missed":
        code, out, why = r["a"].run("chat")
        is_whole = code == 0 and f"whole up to {time.strftime('%F', time.gmtime())}" not in why
        return is_whole != ("Flooded" in out), f"`chat` gives {out!r}, exits {code}, and says {why.strip()!r}"
    code = r["a"].run("chair", "close-vote")[0]
    counts = json.loads(r["a"].run("vote", "--json")[1])["counts"]
    return (code == 0) != (counts == [1, 2]), f"the vote stands at [1, 2]; the close exits {code} at {counts}"

"""Dismissing a deputy across a cut erases the transcript that was written before, under that deputy's order.

The organiser a and e are cut off. The deputy b names c the captioner, and b, c and d save c's lines. Later a
dismisses b, and the cut heals.
Control: a dismisses b after the cut has healed.
"""

import time

from basics import given, soon


def story(r, control):
    r.convene("abcde")
    b, c = r["b"].id(), r["c"].id()
    r["a"].must("chair", "appoint", b)
    r["a"].must("chair", "captioner", "e")
    given(
        soon(lambda: r.view("b")["chair"] and r["e"].do("caption", text="before the cut")[0]),
        "the orders do not spread",
    )
    given(soon(lambda: r["d"].transcript()[1]), "the first line does not spread")
    lines = ["before the cut"] + [f"line {number}" for number in range(8)]
    with r.cut("ae"):
        r["b"].must("chair", "captioner", c)
        given(soon(lambda: r.view("c").get("captioner") == c), "c is not named")
        r["c"].must("caption", typed="\n".join(lines[1:]) + "\n")
        given(soon(lambda: all(r[name].transcript()[1] == lines for name in "bcd")), "the lines do not spread")
        time.sleep(7)
        if not control:
            r["a"].must("chair", "dismiss", b)
    if control:
        given(soon(lambda: r.view("a").get("captioner") == c, 40), "the cut does not heal")
        r["a"].must("chair", "dismiss", b)
    given(soon(lambda: not r.view("b")["chair"], 40), "the cut does not heal")
    r.meet("abcde")
    r["a"].must("chair", "captioner", c)  # all that the organiser can do about it
    r["a"].must("chair", "appoint", b)
    soon(lambda: all(r[name].transcript("--all")[1] == lines for name in "abcde"), 20)
    seen = {name: r[name].transcript("--all")[:2] for name in "abcde"}
    return (
        any(got != lines for _, got in seen.values()),
        "b, c and d had 9 lines; now `transcript --all` gives (exit, lines) "
        f"{ {name: (code, len(got)) for name, (code, got) in seen.items()} }",
    )

"""One line with a date ahead hides the rest of the call from `tidemesh transcript`, at every node.

The captioner's clock is two hours fast. It restarts while its line is down, writes one line, and goes on once the
line is back.
Control: its clock is right.
"""

import time

from basics import given, soon


def story(r, control):
    r.set_clock("b", 0 if control else 7200)
    r.convene("abcd")
    r["a"].must("chair", "captioner", "b")
    given(soon(lambda: r.view("b").get("captioner")), "b is not named")
    r["b"].must("caption", typed="one\ntwo\n")
    with r.cut("b"):
        r.stop("b")
        r.start("b", "join")
        given(soon(lambda: r.view("b")["standing"] == "admitted"), "b does not give up its search")
        given(r["b"].run("caption", typed="three\n")[0] == 3, "the line is not pending")
    r.meet("abcd")
    time.sleep(3)
    r["b"].must("caption", typed="four\nfive\n")
    lines = ["one", "two", "three", "four", "five"]
    given(
        soon(lambda: all(sorted(r[name].transcript("--all")[1]) == sorted(lines) for name in "abcd")),
        "the lines do not spread",
    )
    soon(lambda: r["c"].transcript()[1] == lines, 15)
    (code, got, _), every = r["c"].transcript(), r["c"].transcript("--all")[1]
    r["a"].must("chair", "captioner")
    time.sleep(3)
    return (
        got != lines,
        f"`transcript` exits {code} with {got}; with --all {every}; once the chair has ended the captions "
        f"{r['c'].transcript('--all')[:2]}",
    )

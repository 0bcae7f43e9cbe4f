"""A node takes captions before it has caught up. A captioner who was replaced meanwhile is told `done`, and the line
counts nowhere.

b is the captioner and is killed. The chair names c, and then b again. b restarts, and writes at once, while the
others answer 0.8 s late.
b is the captioner at that moment, but its line is signed under the old order.
Control: b writes once it has caught up.
"""

import time

from basics import given, soon


def story(r, control):
    r.convene("abcd")
    b = r["b"].id()
    r["a"].must("chair", "captioner", b)
    given(soon(lambda: r["b"].do("caption", text="before")[0]), "caption")
    given(soon(lambda: r["a"].transcript()[1] == ["before"]), "the line does not spread")
    r.stop("b")
    r["a"].must("chair", "captioner", "c")
    time.sleep(6)
    r["a"].must("chair", "captioner", b)
    time.sleep(1)
    with r.delayed(*"acd"):
        r.start("b", "join")
        if control:
            r["b"].wait_for("admitted")
        standing = r.view("b")["standing"]
        code, _, err = r["b"].run("caption", typed="The bridge is closed.\n")
    r.meet("abcd")
    r["b"].must("caption", typed="after\n")
    given(soon(lambda: all("after" in r[name].transcript()[1] for name in "abcd")), "the last line does not spread")
    time.sleep(5)
    seen = {name: r[name].transcript()[:2] for name in "ab"}
    lost = code == 0 and any("The bridge is closed." not in lines for _, lines in seen.values())
    return lost, f"`caption` exits {code} {err.strip()!r} while {standing}; the transcripts are (exit, lines) {seen}"

"""Known, so far by reading: a chair who has missed a member's removal, and gives a fourth link, lets back in somebody
whom only that member let past the first.

Control: no fourth link.
"""

import time

from basics import given, soon


def story(r, control):
    r.convene("abcdm")
    m = r["m"].id()
    r["a"].must("chair", "appoint", "b")
    time.sleep(2)
    link = r.invite("m")
    with r.cut("mx"):
        time.sleep(4)
        r.start("x", "join", link)
        given(
            soon(lambda: r.view("x")["standing"] == "admitted" and len(r.view("x")["people"]) > 1, 20),
            "x does not get in",
        )
        time.sleep(8)
        given(soon(lambda: r["a"].do("new_link")[0]), "the first link")
    given(soon(lambda: any(p.get("let_in_by") == m for p in r.view("a")["people"]), 40), "x is not in by a late badge")
    for _ in range(2):
        time.sleep(3)
        given(soon(lambda: r["a"].do("new_link")[0]), "a further link")
    time.sleep(3)
    with r.cut("bc"):
        r["b"].must("chair", "remove", m)
        time.sleep(2)
        given(control or soon(lambda: r["a"].do("new_link")[0]), "the fourth link")
    given(soon(lambda: r.view("m")["standing"] == "removed", 40), "the removal does not spread")
    time.sleep(12)
    standing = r.view("x")["standing"]
    return standing == "admitted", f"m is removed, and x is {standing}"

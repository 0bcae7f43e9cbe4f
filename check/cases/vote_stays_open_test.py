"""One ballot with a date ahead keeps a closed vote open for everybody else.

b's clock is an hour fast. It restarts while its line is down, and votes. Its line comes back.
Later e and f are cut off, and the chair closes the vote. 15 s after that e votes, and f changes its vote. Their
clocks and the chair's are right.
Control: b's clock is right.
"""

import time

from basics import given, soon


def story(r, control):
    r.set_clock("b", 0 if control else 3600)
    r.convene("abcdef")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(soon(lambda: all(r[name].vote(question) for name in "abcdef")), "the question does not spread")
    r["f"].must("vote", "Yes")
    time.sleep(1)
    with r.cut("b"):
        r.stop("b")
        r.start("b", "join")
        r["b"].casts("Yes")
    r.meet("abcdef")
    given(soon(lambda: r["a"].vote(question).get("counts") == [2, 0], 30), "b's ballot does not come")
    with r.cut("ef"):
        r["a"].must("chair", "close-vote")
        time.sleep(15)
        r["e"].casts("No")
        r["f"].casts("No")
    given(
        soon(
            lambda: (
                "e" in [row["name"] for row in r["a"].table("chair", "ballots", in_reach=True)]
                and "closed" in r["e"].vote(question)
            ),
            40,
        ),
        "the cut does not heal",
    )
    time.sleep(5)
    seen = {name: r[name].vote(question).get("counts") for name in "abcdef"}
    given(all(seen.values()), "no result")
    return (
        any(got != [2, 0] for got in seen.values()),
        f"closed at [2, 0]; after two ballots cast 15 s later it is {seen}; e is told "
        f"{r['e'].vote(question)['own']['state']!r}",
    )

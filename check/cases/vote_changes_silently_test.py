"""A closed result changes after a cut.

changed   c and d change their votes beyond the cut, before the close. The result turns over, and does not say that
          any ballot came late.
          Control: those are their first ballots.
twice     c and d vote 15 s after the close, and the deputy on their side then closes too. They count, under the
          first close's time.
          Control: the deputy does not close.
"""

import time

from basics import given, soon


def story(r, control, variant):
    r.convene("abcd")
    r["a"].must("chair", "appoint", "c")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(soon(lambda: all(r[name].vote(question) for name in "abcd")), "the question does not spread")
    early = "acd" if variant == "changed" and not control else "a"
    for name in early:
        r[name].must("vote", "Yes")
    given(soon(lambda: r["a"].vote(question).get("counts") == [len(early), 0]), "the ballots do not spread")
    with r.cut("cd"):
        for name in "cd" * (variant == "changed"):
            r[name].casts("No")
        r["a"].must("chair", "close-vote")
        if variant == "twice":
            time.sleep(15)
            for name in "cd":
                r[name].casts("No")
            if not control:
                r["c"].must("chair", "close-vote", "--now")
    given(
        soon(lambda: [row["choice"] for row in r["a"].table("chair", "ballots", in_reach=True)].count("No") == 2, 40),
        "the cut does not heal",
    )
    time.sleep(5)
    vote = given(soon(lambda: r["a"].vote(question)), "no result")
    seen = [vote.get(key) for key in ("counts", "late", "disputed")]
    wanted = [[len(early), 0], 2, [[1, 2]] if variant == "twice" and not control else None]
    return seen != wanted, f"the counts, late ballots and disputed results must be {wanted}, and are {seen}"

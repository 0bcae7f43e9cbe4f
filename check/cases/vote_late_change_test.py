"""A voter beyond a cut changes its vote after the close. Nothing tells it, or the chair, that the change came too
late.

Control: it is that voter's first ballot.
"""

import time

from basics import given, soon


def story(r, control):
    r.convene("abcd")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(soon(lambda: all(r[name].vote(question) for name in "abcd")), "the question does not spread")
    if not control:
        r["d"].must("vote", "Yes")
        given(soon(lambda: r["a"].vote(question).get("counts") == [1, 0]), "the ballot does not spread")
    with r.cut("cd"):
        r["a"].must("chair", "close-vote")
        time.sleep(8)
        r["d"].casts("No")
    given(soon(lambda: "closed" in r["d"].vote(question), 40), "the cut does not heal")
    time.sleep(8)
    told = r["d"].must("vote")
    rows = [(row["choice"], row["counted"]) for row in r["a"].table("chair", "ballots")]
    return (
        "too late" not in told or rows != [("Yes", "yes")] * (not control) + [("No", "late")],
        f"d's late ballot is for No; d is shown {told!r}; the chair {rows}",
    )

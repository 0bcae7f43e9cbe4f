"""Whether a voter was removed at the close is decided by the orders' dates, and not by which of them held.

crossed   Across a cut one chair removes c and another admits it. The removal holds, and the vote closes without c.
          The chair then gives the removal again, as it is told to. That puts c's ballot back in the closed result.
          Control: nobody admits c.
later     A deputy whose clock is 4 s slow removes c after it has seen the close. c's ballot is struck.
earlier   A deputy whose clock is 4 s fast removes c. The chair sees that and closes. c's ballot counts.
          Control for these two: the clock is right.
"""

import time

from basics import given, soon


def story(r, control, variant):
    r.set_clock("b", 0 if control else {"crossed": 0, "later": -4, "earlier": 4}[variant])
    r.convene("abcde")
    c = r["c"].id()
    r["a"].must("chair", "appoint", "b")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(
        soon(lambda: all(r[name].vote(question) for name in "abcde") and r.view("b")["chair"]),
        "the question does not spread",
    )
    for name, choice in (("c", "Yes"), ("d", "No"), ("e", "Yes"), ("a", "No")):
        r[name].must("vote", choice)
    counts = lambda names="abde": {name: r[name].vote(question).get("counts") for name in names}
    agree = lambda wanted: soon(lambda: all(got == wanted for got in counts().values()), 30)
    given(agree([2, 2]), "the ballots do not spread")
    if variant == "crossed":
        with r.cut("bc"):
            given(r["a"].do("remove", who=c)[0], "remove")
            time.sleep(0.5)
            given(control or r["b"].do("admit", who=c)[0], "admit")
        given(agree([1, 2]) and soon(lambda: r.view("c")["standing"] == "removed"), "the removal does not hold")
        given(control or soon(lambda: r.view("a").get("unsure_orders")), "the orders have not crossed")
        r["a"].must("chair", "close-vote")
        time.sleep(1)
        given(agree([1, 2]), "the closed result")
        r["a"].must("chair", "remove", c)
        wanted = [1, 2]
    elif variant == "later":
        r["a"].must("chair", "close-vote")
        given(soon(lambda: "closed" in r["b"].vote(question)), "the close does not spread")
        time.sleep(1)
        r["b"].must("chair", "remove", c)
        wanted = [2, 2]
    else:
        r["b"].must("chair", "remove", c)
        given(soon(lambda: r["a"].vote(question).get("struck")), "the removal does not spread")
        time.sleep(1)
        r["a"].must("chair", "close-vote")
        wanted = [1, 2]
    time.sleep(8)
    given(soon(lambda: all(counts().values())), "no result")
    seen = counts()
    return any(got != wanted for got in seen.values()), f"the closed result (Yes, No) must be {wanted}, and is {seen}"

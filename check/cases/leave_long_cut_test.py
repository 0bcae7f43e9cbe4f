"""After a long cut, `tidemesh leave` exits 0 and says nothing, though no other member has this node's message and
ballot.

Control: it leaves a few seconds into the cut, and then fails as it should.
"""

import time

from basics import given, soon


def story(r, control):
    r.convene("abcd")
    question = r["a"].must("chair", "ask", "Move the depot?")
    given(soon(lambda: r["d"].vote(question)), "the question does not spread")
    with r.cut("d"):
        began = time.monotonic()
        given(r["d"].do("say", text="The bridge is down.")[0] and r["d"].do("vote", choice="No")[0], "say and vote")
        time.sleep(3)
        if not control:
            soon(lambda: len(r.view("d")["people"]) == 1, 100)
        waited = time.monotonic() - began
        code, out, err = r["d"].leave()
    time.sleep(3)
    has = "bridge" in r["a"].run("chat")[1]
    return (
        not has and code == 0,
        f"{waited:.0f} s into the cut `leave` exits {code} and says {(out + err).strip()!r}; the others "
        f"{'have' if has else 'lack'} the message",
    )

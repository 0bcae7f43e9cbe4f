"""A node that restarts with an old folder and reaches nobody prints an old result as whole, with no warning.

`chat`, `attendance` and `transcript` say in that state that no other member is here. `vote` and `chair ballots` do
not.
Control: it can reach the others.
"""

import contextlib
import json

from basics import given, soon


def story(r, control):
    r.convene("abcd")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(soon(lambda: all(r[name].vote(question) for name in "abcd")), "the question does not spread")
    r["d"].must("vote", "Yes")
    r.back_up("d")
    for name in "abc":
        r[name].must("vote", "No")
    r["a"].must("chair", "close-vote")
    given(
        soon(lambda: r["d"].vote(question).get("counts") == [1, 3] and "closed" in r["d"].vote(question)),
        "the result does not spread",
    )
    r.restore("d")
    with contextlib.nullcontext() if control else r.cut("d"):
        r.start("d", "join")
        code, out, err = r["d"].run("vote", "--json")
        chat = r["d"].run("chat")[2].strip()
    vote = json.loads(out or "{}")
    return (
        code == 0 and vote.get("counts") != [1, 3],
        f"the vote is closed at [1, 3]; `vote` exits {code} with {vote.get('counts')}, "
        f"{'closed' if 'closed' in vote else 'open'}, and warns {err.strip()!r}; `chat` warns {chat!r}",
    )

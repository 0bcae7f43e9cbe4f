"""An earlier release confirms four ballots after the organiser and one other have left. Those two upgrade first, and
the organiser closes the vote. It must count them, be refused, or bear a mark. Control: all have upgraded by then.
"""

import json
import time

from basics import PROGRAM, given, soon
from releases import release


def story(r, control, version):
    r.cap = 0
    for name in "abcdef":
        r[name].program = release(version)
    r.convene("abcdef")
    r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    r["a"].must("vote", "Yes")
    time.sleep(3)
    for name in "ab":
        r[name].leave()
    for name in "cdef":
        r[name].must("vote", "No")
    time.sleep(3)
    for name in "cdef":
        r[name].leave()

    def come(names):
        for name in names:
            r[name].program = PROGRAM
            r.set_clock(name, 86400)
            r.start(name, "host" if name == "a" else "join")
        time.sleep(8)

    come("abcdef" if control else "ab")
    code, out, errors = r["a"].run("chair", "close-vote")
    come("" if control else "cdef")
    result = lambda: json.loads(r["a"].run("vote", "--json").stdout)
    given(soon(lambda: sum(result()["counts"]) + result().get("late", 0) == 5, 30), "the ballots do not come")
    vote = result()
    return (code == 0 and vote["counts"] != [1, 4] and "out_of_reach" not in vote,
            f"it stood at [1, 4]; `close-vote` exits {code} and says {(out + errors).strip()!r}; the result is {vote}")

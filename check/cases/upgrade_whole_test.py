"""Five folders that an earlier program really wrote open with every row, and closed votes keep their results.

In that call one member crashes, and the organiser leaves before the last messages and ballots. One ballot comes late,
and one vote stays open. A day later all upgrade, and the organiser closes it.
Control: the present program writes them.
"""

import json
import time

from basics import PROGRAM, given, soon
from releases import release

NAMES = "abcde"


def rows(node, has_votes):
    """With the exit codes."""
    chat, visits = node.run("chat", "--json"), node.run("attendance")
    found = {("chat", *(each[key] for key in ("id", "from", "name", "time", "text")))
             for each in map(json.loads, chat.stdout.splitlines())}
    found |= {("visit", *line.split(",")[:4]) for line in visits.stdout.splitlines()[1:]}
    codes = {chat.returncode, visits.returncode}
    if has_votes:
        votes, lines = node.run("vote", "--json"), node.run("transcript", "--all", "--json")
        found |= {("vote", each["id"], *each["counts"], each.get("closed"))
                  for each in map(json.loads, votes.stdout.splitlines())}
        found |= {("caption", each["text"]) for each in json.loads(lines.stdout or "[]")}
        codes |= {votes.returncode, lines.returncode}
    return found, codes


def hold_votes(r):
    """Returns the question that stays open."""
    closed = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    r["a"].must("chair", "captioner", "c")
    time.sleep(2)
    r["c"].must("caption", typed="Go by boat.\n")
    for name, choice in zip("abcd", ("Yes", "No", "Yes", "Yes")):
        r[name].must("vote", choice)
    time.sleep(2)
    with r.cut("e"):
        has_now = "--now" in r["a"].must("chair", "close-vote", "--help")
        r["a"].must("chair", "close-vote", closed, *["--now"] * has_now)
        time.sleep(6)
        r["e"].run("vote", "No")
    given(soon(lambda: r["e"].vote(closed).get("closed"), 60), "the cut does not heal")
    return r["a"].must("chair", "ask", "Where to?", "North", "South")


def story(r, control, version):
    has_votes = not version.startswith("0.")
    r.cap = 0
    for name in NAMES:
        r[name].program = PROGRAM if control else release(version)
    r.convene(NAMES)
    for name in NAMES:
        r[name].must("chat", f"{name} is here, ça va?")
    question = hold_votes(r) if has_votes else ""
    time.sleep(2)
    r["a"].leave()
    for name in "bcd":
        r[name].must("chat", f"{name} stays on")
        if has_votes:
            r[name].must("vote", "South", "--question", question)
    time.sleep(3)
    before = rows(r["b"], has_votes)[0]
    given(len(before) >= 13 + 3 * has_votes, f"the call left only {before}")
    r.stop("e")
    for name in "dcb":
        r[name].leave()

    for name in NAMES:
        r[name].program = PROGRAM
        r.set_clock(name, 86400)
        r.start(name, "host" if name == "a" else "join")
    time.sleep(5)
    if ended := {name: r[name].log()[-300:] for name in NAMES if not r[name].is_alive()}:
        return True, f"these stop after the upgrade: {ended}"
    r.meet(NAMES)
    after = {name: rows(r[name], has_votes) for name in NAMES}
    wrong = {name: (before - found, codes) for name, (found, codes) in after.items() if before - found or codes != {0}}
    if has_votes:
        r["a"].must("chair", "close-vote", question)
        wrong |= {"closed": counts} if (counts := r["a"].vote(question).get("counts")) != [0, 3] else {}
    r["e"].must("chat", "Upgraded")
    return bool(wrong), f"of {len(before)} rows, these are missing, with these exit codes: {wrong}"

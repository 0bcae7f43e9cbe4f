"""A ballot that is cast while the chair closes the vote is confirmed, and does not count. There is no fault.

Twelve times, seven members vote in the 2 s after `close-vote` is given, by the command or by the API.
Control: the close waits for their answers.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from basics import given, soon

VOTERS = "bcdefgh"


def story(r, control, way):
    r.convene("a" + VOTERS)
    time.sleep(3)

    def vote(name, question, wait_s):
        """What it was told, if that confirms it."""
        time.sleep(wait_s)
        if way == "command":
            outcome = r[name].run("vote", "Yes", "--question", question)
            return outcome.returncode == 0 and f"exit 0, {outcome.stdout + outcome.stderr!r}"
        is_done, done = r[name].do("vote", question=question, choice="Yes")
        return is_done and "pending" not in done and f"done, {done}"

    rng, lost, confirmed = random.Random(r.seed), [], 0
    with ThreadPoolExecutor(len(VOTERS)) as pool:
        for number in range(12):
            question = r["a"].must("chair", "ask", f"Question {number}", "Yes", "No")
            given(soon(lambda: all(r[name].vote(question) for name in VOTERS)), "the question does not spread")
            told = {name: pool.submit(vote, name, question, rng.uniform(0, 2)) for name in VOTERS}
            for each in list(told.values()) * control:
                each.result()
            r["a"].must("chair", "close-vote", question)
            told = {name: words for name, each in told.items() if (words := each.result())}
            counted = {row["name"] for row in r["a"].table("chair", "ballots", question) if row["counted"] == "yes"}
            lost += [words for name, words in told.items() if name not in counted]
            confirmed += len(told)
    return bool(lost), f"{len(lost)} of {confirmed} confirmed ballots do not count: {set(lost)}"

"""A vote that matters is counted by the vouched rows of `chair ballots`, and a later removal changes nothing.

Three people are admitted from the waiting room, and vote 2 to 1. After the close, two of them are removed, without
--hide.
The control removes nobody.
"""

import collections
import csv
import time

from basics import NotSetUp, given, soon


def story(r, control):
    r.cap = 50_000
    (chair,) = r.convene(["Amara"], "--deadline-ms", "1000")
    chair.must("chair", "door", "waiting-room")
    voters = [r.start(name, "join", chair.invite()).wait_for("waiting") for name in ("Ben", "Cy", "Dee")]
    given(soon(lambda: len(chair.view()["waiting"]) == 3, 10), "waited in vain for three at the door")
    chair.must("chair", "admit", "--all")
    chair.must("chair", "ask", "Move the depot?")
    for voter, choice in zip(voters, ("yes", "yes", "no")):
        voter.wait_for("admitted")
        given(soon(lambda: voter.run("vote", choice).returncode == 0, 10), "waited in vain for a vote")
    time.sleep(1)
    chair.must("chair", "close-vote")

    def result():
        rows = csv.DictReader(chair.must("chair", "ballots").splitlines())
        return dict(
            sorted(
                collections.Counter(row["choice"] for row in rows if row["vouched"] == row["counted"] == "yes").items()
            )
        )

    before = result()
    if before != {"No": 1, "Yes": 2}:
        raise NotSetUp(str(before))
    time.sleep(7)
    for voter in [] if control else voters[:2]:
        chair.must("chair", "remove", voter.id())
    after = result()
    return after != before, f"the vouched rows gave {before} at the close, and now give {after}"

"""The bridge's node is cut off and takes a caller's vote. The caller hangs up, and the node comes back with an empty
folder. In the control it keeps its folder.
"""

import csv
import re
import shutil
import time

from basics import given, soon
from caller import Line, meeting_with_bridge
from room import Room


def story(r: Room, control: bool) -> tuple[bool, str]:
    chair, gate, provider = meeting_with_bridge(r)
    phone = Line(provider, "15550100789")
    phone.come_in(chair, "Tel. *789")
    question = re.findall(r"\b[0-9a-f]{4,}\b", chair.must("chair", "ask", "Move the depot?"))[0]
    given(soon(lambda: gate.view().get("votes")), "the question does not come")
    given(soon(lambda: "Tel. *789" in chair.run("attendance").stdout), "the visit does not come")
    heal = r.sever([gate.name])

    def has_voted() -> bool:
        phone.press("*72")
        return bool(soon(lambda: gate.view()["votes"][0]["counts"] == [0, 1, 0], 3))

    given(soon(has_voted, 60), "the vote is not taken")
    phone.hang_up()
    r.stop(gate.name)
    if not control:
        shutil.rmtree(f"{gate.state}/store")
    time.sleep(1)
    heal()
    gate.start("join", r.invitation).wait_for("admitted")
    soon(lambda: chair.view()["votes"][0]["counts"] == [0, 1, 0], 60)
    rows = csv.DictReader(chair.run("chair", "ballots", question).stdout.splitlines())
    ballots = [(row["name"], row["choice"]) for row in rows]
    visits = sum(visit["name"] == "Tel. *789" for visit in r.visits(chair.name))
    return ballots != [("Tel. *789", "No")] or visits != 1, f"the ballots are {ballots}; the caller has {visits} visits"

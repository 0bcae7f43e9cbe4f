"""`tidemesh chair` shows who is in, and `chair remove --hide` of the node in `taken_by` strikes the voters that it
made up.

A node that was started with --relay brings in five voters through the local API. The chair reads `taken_by` in
`chair ballots`, and removes that node, as docs/votes.md says. In the control that node is started without --relay.
"""

import csv
import json
import os
import struct
import time

import wire
from basics import given, soon


def story(r, control):
    r.cap = 50_000
    chair, ben = r.convene(["Amara", "Ben"], "--deadline-ms", "1000")
    node = r.start("Mallory", "join", chair.invite(), *([] if control else ["--relay"])).wait_for("admitted")
    question = int(chair.must("chair", "ask", "Move the depot?"), 16)
    chair.must("vote", "yes")
    ben.must("vote", "yes")
    api = node.api()
    for number in range(5):
        api.set_guest(number, os.urandom(32), f"Voter {number}")
        api.guest(number, question=question)
        api.send(wire.GUEST_VOTE, struct.pack("<IQB", number, question, 2))
    counts = lambda: json.loads(chair.run("vote", "--json").stdout)["counts"]
    given(soon(lambda: counts() == [2, 5, 0], 15), "waited in vain for seven votes")
    taken_by = next(
        row["taken_by"] for row in csv.DictReader(chair.must("chair", "ballots").splitlines()) if row["choice"] == "No"
    )
    is_shown = node.id()[:8] in chair.must("chair")
    by_id = chair.run("chair", "remove", "--hide", taken_by)
    by_name = chair.run("chair", "remove", "--hide", "Mallory")
    time.sleep(2)
    return by_id.returncode != 0 or counts() != [2, 0, 0], (
        f"`tidemesh chair` {'lists' if is_shown else 'does not list'} the node; remove by name exits "
        f"{by_name.returncode}; "
        f"remove by taken_by exits {by_id.returncode} {by_id.stderr.strip()!r}; the counts are {counts()}"
    )

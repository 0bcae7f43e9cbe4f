"""Probes of when an answer is called whole."""
import json
import os
import struct
import time

import wire
from voices import Listener, Speaker
from probes_votes import ask, casts, shown
from room import Room, given, need, probe
from storm import cut_off

GUEST_VOTE = 32
NAME = b"A caller with a name of a usual length"


def guests_vote(link: wire.Link, question: str) -> None:
    """Fifty come, vote for the second choice, and go."""
    for number in range(50):
        link.send(wire.SET_GUEST, struct.pack("<I", number) + os.urandom(32) + b"\0" + NAME)
    inside: set[bytes] = set()
    while len(inside) < 50:
        fields = link.expect(wire.GUEST)[1]
        inside |= {fields[:4]} if fields[36] == 1 else set()
    for number in range(50):
        link.send(GUEST_VOTE, struct.pack("<IQB", number, int(question, 16), 2))
    link.flush()
    time.sleep(0.3)
    for number in range(50):
        link.send(wire.DROP_GUEST, struct.pack("<I", number))
    link.send(wire.GET_CLOCK)
    link.expect(wire.CLOCK)


@probe
def vote_part_as_whole(r: Room) -> None:
    """Beyond a cut, 1,000 guests vote at d, which speaks on a line of 400 kbit/s. The ballots take minutes."""
    def make_thin(name: str) -> None:
        with r.link(name) as link:
            link.send(wire.SET_CAP, struct.pack("<?I", True, 400))
            link.status()

    r.gather("bd")
    make_thin("d")
    question = ask(r, "Move the depot?", ["Yes", "No"])
    given(casts(r, "a", "Yes"), "vote")
    Speaker(r, "d")
    Listener(r, "a")
    time.sleep(2)
    with cut_off(r, "ab"):
        r.start("e", "join", r.invite("d"))
        make_thin("e")
        given(r.stands("e", "admitted") and r.stands("d", "admitted") and casts(r, "d", "No"), "e does not get in")
        with r.link("d") as link:
            for _ in range(20):
                guests_vote(link, question)
        time.sleep(11)
        whole = shown(r, "d", question)["counts"]
        given(whole[1] > 900, f"d has only {whole}")
        need(r.run("a", "vote")[0] == 3, "during the cut, a does not say that some are silent")
    healed_at = time.monotonic()
    while time.monotonic() < healed_at + 150:
        for name in "ab":
            code, answer = r.run(name, "vote", "--json")
            counts, after = json.loads(answer)["counts"], time.monotonic() - healed_at
            need(code or counts == whole, f"{after:.0f} s after the cut, {name} passes {counts} for {whole}")
        time.sleep(0.3)
    given("e" in r.flagged("a", "id"), "the cut does not heal")

"""Probes of when an answer is called whole."""
import os
import struct
import time

import wire
from voices import Listener, Speaker
from probes_votes import ask, casts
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
    """While b is cut off, 1,000 guests vote at d. Then all speak at 400 kbit/s, so the ballots take minutes."""
    r.gather("bd")
    question = ask(r, "Move the depot?", ["Yes", "No"])
    given(casts(r, "a", "Yes"), "vote")
    with cut_off(r, "b"):
        with r.link("d") as link:
            for _ in range(20):
                guests_vote(link, question)
        given(casts(r, "d", "No"), "vote")
        time.sleep(11)
        whole = r["a"].vote(question)["counts"]
        given(whole[1] > 900 and whole == r["d"].vote(question)["counts"], f"a has only {whole}")
        need(r.run("b", "vote")[0] == 3, "during the cut, b does not say who must come")
        for name in "abd":
            with r.link(name) as link:
                link.send(wire.SET_CAP, struct.pack("<?I", True, 400))
                link.status()
            Speaker(r, name)
            Listener(r, name)
        time.sleep(2)
    healed_at = time.monotonic()
    while not (vote := r["b"].vote(question)):
        need(time.monotonic() < healed_at + 400, "it stays incomplete")
    need(vote["counts"] == whole, f"after the cut, b passes {vote['counts']} for {whole}")

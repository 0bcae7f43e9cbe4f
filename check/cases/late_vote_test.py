"""The chair closes a vote while the bridge's node is cut off, and a caller then votes.
In the control the chair closes it only after the cut has healed.
"""

import csv
import re
import time

from basics import given
from caller import Softphone, meeting_with_bridge


def story(r, control):
    chair, gate, provider = meeting_with_bridge(r)
    r.start("third", "join", chair.invite()).wait_for("admitted")
    phone = Softphone(provider, "15550100789")
    phone.come_in(chair, "Tel. *789")
    time.sleep(2)
    r.stop("gate")  # only so that "You are back in the meeting" has been heard, and is not taken for word of the vote
    gate.start("join").wait_for("admitted")
    time.sleep(6)

    def ask(words):
        question = re.search(r"\b[0-9a-f]{4,}\b", chair.must("chair", "ask", words))[0]
        time.sleep(2)
        return question

    def vote():
        phone.press("*72")
        mark = phone.mark()
        time.sleep(5)
        return bytes(phone.heard[mark:])

    trial = ask("Can you hear me?")
    confirmation = vote()[4000:12000]
    given(
        len(set(confirmation)) > 50 and ",yes," in chair.must("chair", "ballots", trial),
        "a plain vote is not confirmed and counted",
    )
    chair.must("chair", "close-vote", trial)

    question = ask("Move the depot?")
    heal = r.sever([gate.name])
    if not control:
        chair.must("chair", "close-vote", question)
    time.sleep(7)
    is_confirmed = confirmation in vote()
    mark = phone.mark()
    heal()
    time.sleep(30)
    if control:
        chair.must("chair", "close-vote", question)
    rows = list(csv.DictReader(chair.must("chair", "ballots", question).splitlines()))
    packets = [bytes(phone.heard[at : at + 160]) for at in range(0, phone.mark(), 160)]
    counted, voice = (
        rows[0]["counted"] if rows else "no ballot",
        len(set(packets[mark // 160 :]) - set(packets[: mark // 160])) / 50,
    )
    return is_confirmed and counted != "yes" and voice < 0.3, (
        f"the caller was told 'You have voted for number 2': {is_confirmed}; counted: {counted}; "
        f"the voice said {voice} s of anything new in the 30 s after the cut had healed"
    )

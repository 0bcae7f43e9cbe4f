"""A removed caller calls again from the same number.
  cut       the chair removes them while the bridge's node is cut off for a few seconds; they hear nothing, and hang
            up
  hung-up   they hang up just before the chair removes them
In the control they are removed while all is well.
"""

import time

from basics import given, soon
from caller import Softphone, meeting_with_bridge
from voices import hum


def story(r, control, *variant):
    chair, gate, provider = meeting_with_bridge(r)
    hum(r, "chair")
    phone = Softphone(provider, "15550100789")
    who = phone.come_in(chair, "Tel. *789")
    time.sleep(2)
    if control:
        chair.must("chair", "remove", who)
        time.sleep(1)
        phone.command("hangup")
    elif "cut" in variant:
        r.start("third", "join", chair.invite()).wait_for("admitted")
        heal = r.sever([gate.name])
        chair.must("chair", "remove", who)
        time.sleep(3)
        phone.command("hangup")
        time.sleep(1)
        heal()
    else:
        phone.command("hangup")
        time.sleep(0.5)
        chair.must("chair", "remove", who)
    given(
        soon(lambda: who in (each["id"] for each in gate.view()["removed"]), 30),
        "the bridge's node has not got the removal",
    )
    time.sleep(3)
    again = Softphone(provider, "15550100789")
    again.press(chair.pin())
    is_in = soon(lambda: chair.find("Tel. *789"), 5) is not None
    note = again.listen(15)[0]
    return (
        is_in or note > 1,
        f"the removed number called again, is {'in' if is_in else 'kept out'}, and heard {note} s of the meeting",
    )

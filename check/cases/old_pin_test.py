"""A caller with the old PIN waits at the door. The bridge's node is started again with the new link, as the manual
says.
In the control it is started again without the new link.
"""

import signal
import time

from basics import given, soon
from caller import Softphone, meeting_with_bridge
from voices import Listener, hum


def story(r, control):
    chair, gate, provider = meeting_with_bridge(r)
    hum(r, "chair")
    ear, old_pin = Listener(r, "chair"), chair.pin()
    first = Softphone(provider, "15550100111")
    chair.must("chair", "remove", first.come_in(chair, "Tel. *111"))
    chair.must("chair", "new-link")
    given(chair.pin() != old_pin, "the PIN has not changed")
    time.sleep(2)
    phone = Softphone(provider, "15550100222")
    phone.press(old_pin)
    who = given(soon(lambda: chair.find("Tel. *222", "waiting")), "the old PIN does not lead to the waiting room")["id"]
    given(phone.listen(3)[0] < 0.3, "the caller hears the meeting from the waiting room")
    r.stop("gate", how=signal.SIGTERM)
    gate.start("join", *([] if control else [chair.invite()])).wait_for("admitted")
    time.sleep(14)
    mark = phone.mark()
    frames = ear.count_for(who, 4)
    note, is_in = phone.since(mark)[0], chair.find("Tel. *222") is not None
    return is_in or note > 1 or frames > 0, (
        f"the caller with the old PIN, whom nobody admitted, is {'in' if is_in else 'not in'}; "
        f"in 4 s they heard {note} s of the meeting, and the chair got {frames} frames of them"
    )

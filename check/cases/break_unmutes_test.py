"""A caller's microphone across a break of the bridge's node.
  chair   a chair mutes everybody, and lifts that, during the break
  key     the caller presses *6 during the break
A second word says how it breaks: kill, cut or pause. In the control the mute comes just before the break.
"""

import signal
import time

from basics import given
from caller import Softphone, meeting_with_bridge
from voices import Listener


def story(r, control, how, fault):
    chair, gate, provider = meeting_with_bridge(r)
    r.start("third", "join", chair.invite()).wait_for("admitted")
    ear, phone = Listener(r, "chair"), Softphone(provider, "15550100789")
    who = phone.come_in(chair, "Tel. *789")
    time.sleep(3)
    given(ear.count_for(who, 2) > 50, "the caller is not heard")

    def mute():
        if how == "key":
            return phone.press("*6")
        chair.must("chair", "mute", "--all")
        time.sleep(2)
        chair.must("chair", "unmute", "--all")

    if control:
        mute()
        time.sleep(1)
    if fault == "kill":
        r.stop("gate")
        mend = lambda: gate.start("join").wait_for("admitted")
    elif fault == "cut":
        mend = r.sever(["gate"])
    else:
        r.send(signal.SIGSTOP, "gate")
        mend = lambda: r.send(signal.SIGCONT, "gate")
    time.sleep(0.5 if fault == "kill" else 6)
    if not control:
        mute()
    mend()
    time.sleep(12)
    given(chair.find("Tel. *789"), "the caller has not come back")
    frames = ear.count_for(who, 4)
    what = "pressed *6 to mute" if how == "key" else "was muted by a chair and has pressed nothing"
    return frames > 0, f"after the break ({fault}), the chair got {frames} frames in 4 s from a caller who {what}"

"""The bridge's node hangs (pause) or is cut off (cut) for 60 s. In the control it is killed."""

import signal
import time

from basics import given, text_of
from caller import Softphone, meeting_with_bridge
from voices import Listener


def story(r, control, *variant):
    chair, gate, provider = meeting_with_bridge(r)
    r.start("third", "join", chair.invite()).wait_for("admitted")
    ear, phone = Listener(r, "chair"), Softphone(provider, "15550100789")
    who = phone.come_in(chair, "Tel. *789")
    given(phone.listen(13)[1] > 2 and phone.listen(2)[1] == 0, "the greeting does not come and end")
    fault, log = "kill" if control else "cut" if "cut" in variant else "pause", text_of("phone.log")
    {
        "kill": lambda: r.stop("gate"),
        "cut": lambda: r.sever(["gate"]),
        "pause": lambda: gate.process.send_signal(signal.SIGSTOP),
    }[fault]()
    time.sleep(0.5)
    mark = phone.mark()
    frames, voice = ear.count_for(who, 60), phone.since(mark)[1]
    return frames == 0 and voice < 0.5, (
        f"({fault}) in 60 s the chair got {frames} frames of the caller, the voice spoke for {voice} s, "
        f"and the bridge printed {text_of('phone.log')[len(log) :]!r}"
    )

"""A caller talks for 20 s and is recorded. `tidemesh phone` is paused for 8 s of them. In the control it is not."""

import signal
import time

from basics import given, text_of
from caller import Softphone, meeting_with_bridge
from voices import seconds_of_sound


def story(r, control):
    chair, gate, provider = meeting_with_bridge(r)
    Softphone(provider, "15550100789").come_in(chair, "Tel. *789")
    time.sleep(3)
    log = text_of("phone.log")
    recorder = chair.spawn("record.out", "record", "call.mp4", "--height", "360", stderr=open("record.err", "w"))
    time.sleep(5)
    provider.bridge.send_signal(signal.SIGCONT if control else signal.SIGSTOP)
    time.sleep(8)
    provider.bridge.send_signal(signal.SIGCONT)
    time.sleep(7)
    recorder.send_signal(signal.SIGINT)
    code = recorder.wait(30)
    speech = seconds_of_sound("call.mp4")
    given(speech > 3, "nothing was recorded")
    said = text_of("record.err") + text_of("phone.log")[len(log) :]
    return (
        speech < 17 and (code == 0 or not said),
        f"the file has {speech} s of the caller's 20 s; exit {code}; the recorder and the bridge said {said!r}",
    )

"""The recorder's node hangs while a member speaks, and is still hanging when the user ends the recording.
In the control the node is cut off instead.
"""

import signal
import time

from basics import given, text_of
from voices import hum, seconds_of_sound


def story(r, control):
    chair = r.start("chair", "host", "--title", "call").wait_for("admitted")
    clerk = r.start("clerk", "join", chair.invite()).wait_for("admitted")
    hum(r, "chair")
    time.sleep(3)
    recorder = clerk.spawn("record.out", "record", "call.mp4", "--height", "360", stderr=open("record.err", "w"))
    time.sleep(6)
    r.sever(["clerk"]) if control else clerk.process.send_signal(signal.SIGSTOP)
    time.sleep(40)
    recorder.send_signal(signal.SIGINT)
    code = recorder.wait(30)
    speech = seconds_of_sound("call.mp4")
    given(speech > 3, "nothing was recorded")
    said = text_of("record.err").strip()
    return (code == 0 or not said) and speech < 40, (
        f"the file has {speech} s of 46 s of speech; exit {code}; it printed "
        f"{text_of('record.out').splitlines()[-1]!r}; warnings: {said!r}"
    )

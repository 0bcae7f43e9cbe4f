"""A recording begins while a caller has the call on hold. In the control it begins just after the hold."""

import signal
import time

from basics import given, soon
from caller import Softphone, meeting_with_bridge
from voices import seconds_of_sound


def story(r, control):
    chair, gate, provider = meeting_with_bridge(r)
    phone = Softphone(provider, "15550100789")
    phone.come_in(chair, "Tel. *789")
    given(phone.listen(13)[1] > 2 and phone.listen(2)[1] == 0, "the greeting does not come and end")
    mark = phone.mark()

    def record():
        recorder = chair.spawn("record.log", "record", "call.mp4", "--height", "360")
        given(soon(lambda: gate.view()["recording"]), "the recording does not begin")
        return recorder

    phone.command("hold")
    time.sleep(2)
    recorder = None if control else record()
    time.sleep(5)
    phone.command("resume")
    time.sleep(1)
    recorder = recorder or record()
    time.sleep(25)
    voice = phone.since(mark)[1]
    recorder.send_signal(signal.SIGINT)
    recorder.wait(20)
    mark = phone.mark()
    phone.press("**")
    time.sleep(3)
    given(phone.since(mark)[1] > 0.5, "the caller hears nothing at all after the hold")
    taken = seconds_of_sound("call.mp4")
    return (
        voice < 0.5 and taken > 5,
        f"the file has {taken} s of the caller, who has heard {voice} s of the bridge's voice since before the hold",
    )

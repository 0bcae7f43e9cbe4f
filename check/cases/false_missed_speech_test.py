"""A member speaks, and turns its microphone off. Then a latecomer joins, and records. The first member's node is
paused for 40 s, and says nothing more.

Control: no pause.
"""

import signal
import subprocess

from timed_call import TimedCall
from wire import SPEECH


def story(r, control):
    call = TimedCall(r)
    call.net.paths(5, 10)
    speaker = call.gather(4)[1]
    speaker.player.microphone()
    speaker.player.talk()
    call.run(15)
    speaker.player.microphone(False)
    call.run(3)
    late = call.join(4)
    call.meet([late], 5, 20)
    call.run(5)
    recorder = r.spawn("n4", "record", "call.mp4", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    call.run(3)
    if not control:
        speaker.pause()
    call.run(40)
    speaker.pause(False)
    call.run(10)
    recorder.send_signal(signal.SIGINT)
    print("the recorder says:", recorder.communicate(timeout=30)[0].strip(), "| exit", recorder.returncode)
    missed = late.player.missed[speaker.player.streams[SPEECH]]
    return bool(
        missed
    ), f"nobody spoke after the latecomer had come, and it was told that it had missed these frames of speech: {missed}"

"""While the main room is recorded, somebody with a camera goes to a working group. Nothing is lost, so it exits 0.

In the control somebody without a camera goes.
"""

import signal
import time

from basics import given, soon, text_of
from probes_rooms import divide
from room import Room


def story(r: Room, control: bool) -> tuple[bool, str]:
    chair, recorder, camera, _ = r.convene("abcd", "--deadline-ms", "1000")
    camera.spawn("publish.log", "publish", "--vp8", "5004")
    r.launch("ffmpeg.log", *"ffmpeg -v error -re -f lavfi -i testsrc=s=320x180:r=15 -c:v libvpx -deadline realtime "
             "-lag-in-frames 0 -b:v 200k -g 15 -f rtp rtp://127.0.0.1:5004".split())
    given(soon(lambda: r.flagged("b", "camera")), "the camera does not come")
    time.sleep(3)
    recording = recorder.spawn("record.log", "record", "call.mp4", "--height", "360")
    time.sleep(5)
    divide(chair, "d" if control else "c")
    time.sleep(8)
    recording.send_signal(signal.SIGINT)
    return recording.wait(30) != 0, f"record exits {recording.returncode}: {' '.join(text_of('record.log').split())}"

"""Only chairs are given the overview and the call's report.

Ben is no chair, and his node is the host of a guest who is one. He runs `tidemesh chair report`.
In the control that guest is no chair.
"""

import os
import struct
import time

import wire
from basics import given, soon
from browser import Chromium, Tab, guest_link


def story(r, control):
    r.cap = 50_000
    deputy = Tab(Chromium(r, "deputy"))
    chair, ben = r.convene(["Amara", "Ben"], "--deadline-ms", "1000", "--guests", "0", "--place", "Miami")
    deputy.join(guest_link(ben.invite()), "Deputy")
    given(soon(lambda: len(chair.view()["people"]) == 3, 30), "waited in vain for the guest")
    if not control:
        chair.must("chair", "appoint", "Deputy")
    speaker, listener = chair.api(), ben.api()
    listener.send(wire.WATCH, b"\0")
    speaker.send(wire.SET_MICROPHONE, b"\1")
    for _ in range(1100):
        speaker.send(wire.PUBLISH, struct.pack("<B?BBHqq", 1, True, 0, 3, 0, 0, wire.clock()) + b"\xf8\xff\xfe")
        time.sleep(0.02)
        speaker.pump()
        listener.pump()
    file = "report.html"
    done = ben.run("chair", "report", file)
    has_it = os.path.exists(file) and "Who was in trouble" in open(file).read()
    return has_it, (
        f"Ben chairs: {ben.view()['chair']}; his `chair report` exits {done.returncode}, and "
        + (f"writes the whole call's report, of {os.path.getsize(file)} bytes" if has_it else "writes nothing")
    )

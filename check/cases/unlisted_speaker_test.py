"""Whoever is heard and seen in a meeting is among its people, where a chair can find and mute them.

A client of a node that was started with --relay acts `leave`, and then sends speech and video. The control does not
act `leave`.
"""

import struct
import time

import wire


def story(r, control):
    r.cap = 50_000
    chair, ben = r.convene(["Amara", "Ben"], "--deadline-ms", "1000")
    node = r.start("Mallory", "join", chair.invite(), "--relay").wait_for("admitted")
    listener, speaker = ben.api(), node.api()
    who = speaker.id
    listener.send(wire.WATCH, b"\1")
    if not control:
        speaker.do("leave")
    speaker.send(wire.SET_MICROPHONE, b"\1")
    speaker.send(wire.SET_CAMERA, struct.pack("<?II", True, 100, 400))
    for _ in range(250):
        for track in (0, 1):
            speaker.send(
                wire.PUBLISH, struct.pack("<B?BBHqq", track, True, 0, 3 * track, 0, 0, wire.clock()) + b"\xf8\xff\xfe"
            )
        time.sleep(0.02)
        listener.pump()
        speaker.pump()
    played = sum(kind == wire.FRAME and body[:32].hex() == who for kind, body in listener.drain(0.3))
    is_listed = any(each["id"] == who for each in chair.view()["people"])
    has_visit = who in chair.run("attendance").stdout
    mute = chair.run("chair", "mute", who[:8])
    return played > 0 and not is_listed, (
        f"Ben played {played} of its 500 frames; among the people: {is_listed}; "
        f"in the attendance: {has_visit}; `chair mute {who[:8]}` exits {mute.returncode}"
    )

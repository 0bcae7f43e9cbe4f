"""A chair's client enters a room, watches, and says `leave`. Once it is not listed there, it must get no frame.

In the control it stays joined.
"""

import wire
from probes_rooms import Talker, divide
from room import Room, given


def story(r: Room, control: bool) -> tuple[bool, str]:
    chair, member, _ = r.convene("abc", "--deadline-ms", "1000")
    Talker(r, "b")
    divide(chair, "bc")
    with chair.api() as api:
        given(api.do("join")[0] and api.do("room", room=1)[0], "the chair cannot visit")
        api.send(wire.WATCH, b"\1")
        api.drain(3)
        given(control or api.do("leave")[0], "leave is refused")
        api.drain(20)
        frames = sum(kind == wire.FRAME for kind, _ in api.drain(3))
        listed = sorted(one["name"] for one in member.view()["rooms"]["people"])
    given(frames or not control, "a chair who visits hears nothing")
    return frames > 0 and "a" not in listed, f"the room lists {listed}, and a still gets {frames} frames in 3 s"

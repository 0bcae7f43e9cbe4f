"""Somebody in a room writes to it with `chat` while their node is frozen. Then the rooms are recalled, and it wakes.

Nobody outside the room may read that message. In the control the node wakes before the recall.
"""

import signal
import time

from basics import given, soon, text_of
from probes_rooms import divide
from room import Room


def story(r: Room, control: bool) -> tuple[bool, str]:
    chair, writer, _, outsider = r.convene("abcd")
    divide(chair, "bc")
    given(soon(lambda: "You are in room 1" in writer.must("rooms")), "b is not in its room")
    r.send(signal.SIGSTOP, "b")
    command = writer.spawn("chat.log", "chat", "--room", "1", "meant for the room")
    time.sleep(1)
    if not control:
        chair.must("chair", "recall")
    time.sleep(6)
    r.send(signal.SIGCONT, "b")
    code = command.wait(60)
    given(code != 2 and (code == 0 or not control), f"chat exits {code}")
    if control:
        chair.must("chair", "recall")
    read = r.chat(outsider.name)
    return bool(read), f"chat exits {code} with {text_of('chat.log').strip()!r}, and an outsider reads {read}"

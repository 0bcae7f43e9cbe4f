"""The captioner is in a working group, which is recalled. Nothing of that room may come into the transcript.
  engine   a speech engine is still at work on the room's last sentence
  typist   a guest has typed a line there, which was refused
In the control the engine has finished, or nothing was typed.
"""

import time
from pathlib import Path

from basics import given, sh, soon, text_of
from browser import Chromium, Tab, gather, guest_link, with_a_voice
from probes_rooms import divide
from room import Room


def story(r: Room, control: bool, how: str) -> tuple[bool, str]:
    gather(r, hosts="b", others="cd")
    chair = r["a"]
    if how == "engine":
        chair.must("chair", "captioner", "c")
        divide(chair, "bc")
        Path("engine").write_text("[ $(wc -c) -gt 40000 ] && sleep 4 && echo said in the room; true")
        r["c"].spawn("caption.log", "caption", "--engine", "sh engine")
        given(soon(lambda: "Writing captions" in text_of("caption.log")), "the engine does not start")
        with_a_voice()
        microphone = r["b"].spawn("publish.log", "publish", "--opus", "5006")
        sh("ffmpeg -v error -re -stream_loop 1 -i voice.wav -t 6 -c:a libopus -b:a 32k -f rtp rtp://127.0.0.1:5006")
        microphone.terminate()
        time.sleep(12 if control else 1)
    else:
        page = Tab(Chromium(r, "guest")).join(guest_link(r.invite("b"), served=True), "Gil")
        chair.must("chair", "captioner", chair.id_of("Gil"))
        page.submit("#caption-text", "said to all")
        given(soon(lambda: r["d"].transcript()[1]), "the first line does not come")
        divide(chair, ["c", "Gil"])
        page.use("#room-chip", "Room 1", "0")
        if not control and page.has("#caption-text", ""):
            page.submit("#caption-text", "said in the room")
        time.sleep(3)
    chair.must("chair", "recall")
    time.sleep(12)
    lines = r["d"].transcript()[1]
    return any("in the room" in line for line in lines), f"somebody who was never in the room reads {lines}"

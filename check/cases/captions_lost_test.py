"""A member says a word each 2 s, and `caption --engine` writes them down. For 12 s in the middle:
  program   `tidemesh caption` is paused
  pause     its node is paused
  cut       its node is cut off
  speaker   the speaker's node is cut off
In the control nothing happens.
"""

import json
import signal
import time

from basics import given, text_of
from voices import HERTZ, hum


def story(r, control, *variant):
    fault = next((word for word in variant if word in ("program", "pause", "speaker")), "cut")
    chair = r.start("chair", "host", "--title", "call").wait_for("admitted")
    clerk, third = (r.start(name, "join", chair.invite()).wait_for("admitted") for name in ("clerk", "third"))
    chair.must("chair", "captioner", clerk.view()["people"][0]["id"])
    engine = clerk.spawn("caption.out", "caption", "--engine", "echo word", stderr=open("caption.err", "w"))
    hum(r, "chair", source=f"aevalsrc='0.2*sin(2*PI*{HERTZ}*t)*lt(mod(t,2),1)':s=48000:n=960")
    time.sleep(10)
    paused = engine if fault == "program" else clerk.process
    cut_off = {"cut": clerk, "speaker": chair}.get(fault)
    if not control:
        heal = r.sever([cut_off.name]) if cut_off else paused.send_signal(signal.SIGSTOP)
    time.sleep(12)
    if not control:
        heal() if cut_off else paused.send_signal(signal.SIGCONT)
    time.sleep(16)
    code, out, _ = third.run("transcript", "--json")
    lines = json.loads(out)
    given(len(lines) > 6, "too few captions")
    hole = max(after["time"] - before["time"] for before, after in zip(lines, lines[1:])) / 1000
    is_marked = any(line["text"] != "word" or line.get("after_gap") for line in lines)
    said = text_of("caption.err").strip()
    is_lost = hole > 8 or (is_marked and not control)
    return is_lost and (code != 1 or not is_marked), (
        f"({fault}) {len(lines)} lines, with {hole:.0f} s between two of them; a mark in the transcript: {is_marked}; "
        f"`transcript` exits {code}; `caption` warned: {said!r}"
    )

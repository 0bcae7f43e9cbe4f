"""A caption is written each 3 s, and `tidemesh record` is paused for 20 s. In the control it is not paused."""

import re
import signal
import time

from basics import given, soon, text_of
from voices import hum, seconds_of_sound


def story(r, control):
    chair = r.start("chair", "host", "--title", "call").wait_for("admitted")
    clerk = r.start("clerk", "join", chair.invite()).wait_for("admitted")
    chair.must("chair", "captioner", chair.view()["people"][0]["id"])
    hum(r, "chair")
    recorder = clerk.spawn("record.out", "record", "call.mp4", "--height", "360", stderr=open("record.err", "w"))
    given(soon(lambda: text_of("record.out")), "the recording does not begin")
    began, written = time.monotonic(), {}
    for line in range(1, 12):
        time.sleep(max(0, began + 3 * line - time.monotonic()))
        if line in (3, 10) and not control:
            recorder.send_signal(signal.SIGSTOP if line == 3 else signal.SIGCONT)
        written[line] = time.monotonic() - began
        given(chair.run("caption", typed=f"line {line}\n")[0] == 0, "a caption is refused")
    time.sleep(2)
    recorder.send_signal(signal.SIGINT)
    recorder.wait(30)
    cues = {
        int(line): 60 * int(minutes) + float(seconds)
        for minutes, seconds, line in re.findall(r"00:(\d+):(\S+) --> .*\nline (\d+)", text_of("call.vtt"))
    }
    given(cues, "no subtitles")
    wrong = {round(written[line]): round(at) for line, at in cues.items() if abs(at - written[line]) > 2}
    speech = seconds_of_sound("call.mp4")
    return (
        bool(wrong),
        f"{len(wrong)} of {len(cues)} subtitles are out of place (second written: second shown) {wrong}; the "
        f"file has {speech} s of speech",
    )

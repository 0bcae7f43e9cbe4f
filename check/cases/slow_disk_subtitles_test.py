"""A captioned meeting is recorded to a disk on which each write takes 1.5 s (by strace).
In the control the disk is as slow, but nobody writes captions.
"""

import os
import signal
import subprocess
import time

from basics import PROGRAM, given, text_of


def story(r, control):
    chair = r.start("chair", "host", "--title", "call").wait_for("admitted")
    r.start("clerk", "join", chair.invite()).wait_for("admitted")
    chair.must("chair", "captioner", chair.view()["people"][0]["id"])
    chair.spawn("publish.log", "publish", "--vp8", "5004")
    r.launch(
        "ffmpeg.log",
        *(
            "ffmpeg -v error -re -f lavfi -i testsrc=320x180:r=25 -t 200 -c:v libvpx -deadline realtime -cpu-used -6 "
            "-lag-in-frames 0 -threads 1 -b:v 200k -maxrate 200k -bufsize 100k -g 50 -f rtp rtp://127.0.0.1:5004"
        ).split(),
    )
    time.sleep(3)
    slow = [
        "strace",
        "-D",
        "-f",
        "--seccomp-bpf",
        "-o",
        "strace.log",
        "-P",
        os.path.abspath("call.mp4"),
        "-P",
        os.path.abspath("call.vtt"),
        "-e",
        "trace=write",
        "-e",
        "inject=write:delay_enter=1500000",
    ]
    recorder = r.launch(
        "record.out",
        *slow,
        PROGRAM,
        "record",
        "call.mp4",
        "--height",
        "360",
        "--state",
        "clerk",
        stderr=open("record.err", "w"),
    )
    began = time.monotonic()
    for line in range(15):
        if not control:
            given(chair.run("caption", typed=f"Ada\tThis is line {line}.\n")[0] == 0, "a caption is refused")
        time.sleep(max(0, began + 3 * line + 3 - time.monotonic()))
    recorder.send_signal(signal.SIGINT)
    code = recorder.wait(60)
    given("DELAYED" in text_of("strace.log"), "the disk was not slow")
    times = sorted(
        map(
            float,
            subprocess.run(
                "ffprobe -v error -select_streams v -show_entries packet=pts_time -of csv=p=0 call.mp4".split(),
                capture_output=True,
                text=True,
            ).stdout.split(),
        )
    )
    given(times and times[-1] > 35, "nothing was recorded")
    holes = [after - before for before, after in zip(times, times[1:]) if after - before > 1]
    return len(holes) > 2, (
        f"{len(times)} pictures in {times[-1]:.0f} s; {len(holes)} holes of over 1 s, {sum(holes):.1f} s in all; "
        f"exit {code}; warnings: {text_of('record.err').strip()!r}"
    )

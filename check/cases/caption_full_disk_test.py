"""The captioner's disk is full and its node is cut off. It writes on, and is then stopped in the usual way and started
again.
In the control the disk has room.
"""

import contextlib
import os
import re
import subprocess
import time

from basics import given


def story(r, control):
    chair = r.start("chair", "host", "--title", "call").wait_for("admitted")
    r.small_disk("clerk", "16m")
    clerk = r.start("clerk", "join", chair.invite()).wait_for("admitted")
    chair.must("chair", "captioner", clerk.view()["people"][0]["id"])
    time.sleep(1)
    given(clerk.run("caption", typed="line 1\nline 2\n")[0] == 0, "a caption is refused")
    time.sleep(2)
    if not control:
        subprocess.run("dd if=/dev/zero of=clerk/filler bs=4k count=5000", shell=True, capture_output=True)
    heal = r.sever([clerk.name])
    code, _, errors = clerk.run("caption", typed="".join(f"line {line} {'word ' * 20}\n" for line in range(3, 43)))
    left = clerk.run("leave")
    clerk.process.wait(60)
    with contextlib.suppress(OSError):
        os.remove("clerk/filler")
    heal()
    clerk.start("join").wait_for("admitted")
    time.sleep(3)
    given(clerk.run("caption", typed="line 43\n")[0] == 0, "a caption is refused")
    time.sleep(8)
    result, out, _ = chair.run("transcript")
    lost = sorted(set(range(1, 44)) - set(map(int, re.findall(r"line (\d+)", out))))
    return bool(lost) and code == 0 and result == 0, (
        f"`caption` exited {code} and warned {errors!r}; `leave` gave {left}; {len(lost)} of 43 lines are lost; "
        f"`transcript` exits {result}, and marks a gap: {'missing' in out}"
    )

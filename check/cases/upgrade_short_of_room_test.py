"""A long meeting of 0.2.0 is upgraded on a disk that has too little room to copy its chat.

`tidemesh chat` must be whole, or fail, both then and once room has been made.
Control: the disk has room.

To make a long meeting quickly, 0.2.0 runs on a fast clock while it takes 1,200 messages. Its log is then repeated
up to
32 MB, as failed writes repeat it, so that 0.2.0 itself turns it over. The new program runs unchanged, on the real
clock.
"""

import glob
import os
import shutil
import time

from basics import PROGRAM, NotSetUp, given, sh, soon
from releases import release


MESSAGES = 1200


def say_all(node):
    said, end = 0, time.time() + 120
    with node.api() as api:
        while said < MESSAGES and time.time() < end:
            if api.do("say", text=f"message {said} " + "x" * 900)[0]:
                said += 1
            else:
                time.sleep(0.02)


def count(node):
    done = node.run("chat")
    return len(done.stdout.splitlines()), done.returncode


def story(r, control):
    r.cap = 0
    amara = r["Amara"]
    amara.program = release("0.2.0")
    amara.start("host", wrap=["faketime", "-f", "+0 x40"]).invite()
    say_all(amara)
    amara.leave()
    log = glob.glob(f"{amara.state}/*.log")[0]
    records = open(log, "rb").read()
    open(log, "ab").write(records * ((33 << 20) // len(records)))
    amara.start("host").invite()
    given(
        soon(lambda: amara.run("chair", "title", "Daily call") and os.path.exists(log + ".previous"), 30),
        "waited in vain for 0.2.0 to turn its log over",
    )
    before = count(amara)
    if before[0] != MESSAGES:
        raise NotSetUp("0.2.0 lacks messages itself")
    amara.leave()

    disk = r.small_disk("disk", "48m")
    sh(f"mv {amara.state} {disk}/state")
    if not control:
        open(f"{disk}/other", "wb").write(bytes(shutil.disk_usage(disk).free - (512 << 10)))
    amara.state, amara.program = f"{disk}/state", PROGRAM
    try:
        link = amara.start("host").invite()
    except NotSetUp:
        if amara.process.poll() != 1 or control:
            raise
        return False, "the start was refused: " + amara.log().strip()
    seen = {"at first": count(amara)}
    sh(f"rm -f {disk}/other")
    time.sleep(8)
    seen["8 s after room was made"] = count(amara)
    zed = r["Zed"].start("join", link)
    soon(lambda: count(zed)[1] == 0, 40)
    seen["at a newcomer"] = count(zed)
    print(*[line for line in amara.log().splitlines() if "save" in line][-2:], sep="\n")
    return (
        any(code == 0 and lines < MESSAGES for lines, code in seen.values()),
        "; ".join(f"{when}: {lines} of {MESSAGES}, exit {code}" for when, (lines, code) in seen.items()),
    )

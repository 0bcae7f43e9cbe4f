"""The disk is full, and a message cannot be saved. The node must not then log "everything has now been saved".

Control: room is made first.
"""

import os
import shutil
import time

from basics import given


def story(r, control):
    r.cap = 0
    disk = r.small_disk("disk", "1m")
    r["Amara"].state = f"{disk}/state"
    amara = r.start("Amara", "host")
    ben = r["Ben"].start("join", amara.invite())
    ben.sees(2)
    time.sleep(10)
    open(f"{disk}/other", "wb").write(bytes(shutil.disk_usage(disk).free))
    for number in range(6):
        code, _, why = amara.run("chat", f"message {number} " + "x" * 900)
        given(code == 0 or "on its way" in why, why)
    if control:
        os.remove(f"{disk}/other")
    time.sleep(5)

    def words():
        return [line for line in amara.log().splitlines() if "save" in line]

    r.stop(amara.name)
    claims = sum("everything has now been saved" in line for line in words())
    print(*words()[-4:], sep="\n")
    saved = len(amara.run("chat", "--saved").stdout.splitlines())
    return (
        claims > 0 and saved < 6,
        f"the log says {claims} times that everything has been saved; {saved} of 6 messages are on the disk",
    )

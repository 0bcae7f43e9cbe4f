"""The history file cannot be opened: it was put back from a backup with `sudo cp`, so root owns it.

`chat` and `attendance` must be whole, or fail.
Control: its user owns it.
"""

import glob
import os

from basics import PROGRAM, NotSetUp, sh


USER = ["setpriv", "--reuid", "12345", "--regid", "12345", "--clear-groups"]


def story(r, control):
    r.cap = 0
    nodes = r.convene(["Amara", "Ben", "Cy", "Dee"])
    amara = nodes[0]
    for node in nodes:
        node.must("chat", f"from {node.name}")
    for node in reversed(nodes):
        node.leave()
    sh(
        f"chown -R 12345:12345 {amara.state}; touch {os.getcwd()}/tidemesh; mount --bind {PROGRAM} "
        f"{os.getcwd()}/tidemesh"
    )
    amara.prefix, amara.program = USER, f"{os.getcwd()}/tidemesh"
    if not control:
        os.chown(glob.glob(f"{amara.state}/store/*.history")[0], 0, 0)
    try:
        amara.start("host").invite()
    except NotSetUp:
        if amara.process.poll() != 1 or control:
            raise
        return False, "the start was refused: " + amara.log().strip()
    chat, attendance = amara.run("chat"), amara.run("attendance")
    print(*[line for line in amara.log().splitlines() if "warning" in line], sep="\n")
    messages, visits = len(chat.stdout.splitlines()), len(attendance.stdout.splitlines()) - 1
    return (
        (chat.returncode == 0 and messages < 4) or (attendance.returncode == 0 and visits < 4),
        f"`chat` gives {messages} of 4 messages, exit {chat.returncode}; `attendance` gives {visits} of 5 "
        f"visits, exit {attendance.returncode}",
    )

"""config.toml has `state = "~/meetings"`. It must mean that folder of the home, or be refused.

Control: the same folder is written out in full.
"""

import json
import os
import subprocess

from basics import PROGRAM, given, soon


def story(r, control):
    r.cap = 0
    r["Amara"].state = "meetings"
    amara = r.start("Amara", "host", "--title", "Daily call")
    meeting_id = amara.status()["meeting"]
    amara.leave()
    os.makedirs(f"{os.getcwd()}/.config/tidemesh")
    open(f"{os.getcwd()}/.config/tidemesh/config.toml", "w").write(
        f'state = "{os.getcwd() if control else "~"}/meetings"\n'
    )
    node = r.launch(
        "again.txt",
        PROGRAM,
        "host",
        "--title",
        "Daily call",
        "--quiet",
        "--no-page",
        "--no-port-mapping",
        "--listen",
        "127.0.0.1:7401",
    )
    status = lambda: (
        subprocess.run([PROGRAM, "status", "--json"], env=r.environment, capture_output=True, timeout=30).stdout
    )
    given(soon(lambda: node.poll() is not None or status(), 20), "waited in vain for the node")
    if node.poll() is not None:
        return False, "the file was refused"
    is_same = json.loads(status())["meeting"] == meeting_id
    return (
        not is_same,
        f"`host` {'went back to the meeting' if is_same else 'founded another meeting'}; a folder named ~ was "
        f"made: {os.path.isdir('~')}",
    )

"""The chair's node is away for a part of a call. `chair report` must write the rest, and exit 3.

`restart`: it is killed, and is back 12 s later. `end`: it is killed for good.
Control: it stays, and leaves while the call still goes on.
"""

import subprocess
import time

from basics import given, soon
from room import Room

CAMERA = "ffmpeg -v error -re -f lavfi -i testsrc=size=160x90:rate=15 -c:v libvpx -deadline realtime -g 15 -f ivf -"


def story(r: Room, control: bool, fault: str) -> tuple[bool, str]:
    r.cap = 0
    amara, ben, cy = r.convene(["Amara", "Ben", "Cy"])
    camera = r.launch("camera.log", *CAMERA.split(), stdout=subprocess.PIPE)
    ben.spawn("publish.log", "publish", "--ivf", stdin=camera.stdout)
    cy.spawn("watch.log", "watch", "Ben", "--ivf", stdout=subprocess.DEVNULL)
    today = ("--day", time.strftime("%Y-%m-%d"))
    given(soon(lambda: amara.run("chair", "report", "early.html", *today).returncode == 0, 30), "the call is not saved")
    if control:
        amara.leave()
    else:
        r.stop("Amara")
        time.sleep(12)
        if fault == "restart":
            amara.start("host").sees(3)
            time.sleep(10)
            amara.leave()
    code, _, errors = amara.run("chair", "report", "report.html")
    return code != (0 if control else 3), f"`chair report` exits {code}: {errors.strip()}"

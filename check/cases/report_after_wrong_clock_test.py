"""The chair's clock is a month ahead during one call, and is then set right. `chair report` must give the latest call.

Control: the clock is a month behind during the first call.
"""

import re

from basics import PROGRAM, sh


def hold_call(amara, ben, title):
    amara.must("chair", "title", title)
    viewer = amara.spawn("watch.log", "watch", "Ben", "--ivf")
    sh(
        "ffmpeg -v error -re -f lavfi -i testsrc=size=160x90:rate=15 -t 8 -c:v libvpx -deadline realtime "
        "-b:v 100k -g 15 "
        f"-f ivf - </dev/null | {PROGRAM} publish --ivf --state {ben.state}"
    )
    viewer.terminate()
    amara.leave()


def story(r, control):
    r.cap = 0
    amara, ben, cy = r.convene(["Amara", "Ben", "Cy"])
    amara.leave()
    r.set_clock("Amara", (-30 if control else 30) * 86400)
    amara.start("host").sees(3)
    hold_call(amara, ben, "First call")
    r.set_clock("Amara", 0)
    amara.start("host").sees(3)
    hold_call(amara, ben, "Second call")
    amara.must("chair", "report", "report.html")
    title = re.search("<title>(.*?)</title>", open("report.html").read())[1]
    return title != "Second call", f"the report of the latest call is that of {title!r}"

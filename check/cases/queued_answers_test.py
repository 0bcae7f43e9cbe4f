"""A client of the local API is cut off at 16 MB of unread answers, and cannot fill the node's memory.

The meeting has had 40 votes. The other member is paused, so that `spread` has to wait. Behind it a client sends
`votes` 40,000 times (under 1 MB), and reads nothing. The node may have 512 MB. The control leaves `spread` out.
"""

import signal
import time

import wire
from basics import NotSetUp


def story(r, control):
    r.cap = 50_000
    chair = r.start("Amara", "host", page=True, wrap=["prlimit", f"--data={512 << 20}"])
    ben = r.start("Ben", "join", chair.invite()).wait_for("admitted")
    api = chair.api()
    for number in range(40):
        done = api.do(
            "ask", text=f"{number} " + "Move the depot? " * 15, choices=[f"{c} " + "north " * 9 for c in "abcd"]
        )
        if not (done[0] and api.do("close_vote")[0]):
            raise NotSetUp(str(done))
    before = peak = chair.peak_memory_mb()
    ben.process.send_signal(signal.SIGSTOP)
    api.do("title", text="Another title")
    try:
        if not control:
            api.send(wire.ACT, b'{"do":"spread"}')
        for _ in range(80):
            for _ in range(500):
                api.send(wire.ACT, b'{"do":"votes"}')
            peak = max(peak, chair.peak_memory_mb())
    except OSError:
        pass
    for _ in range(50):
        peak = max(peak, chair.peak_memory_mb())
        time.sleep(0.1)
    seen = f"the node's memory went from {before} to {peak} MB"
    if not chair.is_alive():
        return True, f"{seen}, and it ended with status {chair.process.returncode}"
    return peak > before + 150, seen

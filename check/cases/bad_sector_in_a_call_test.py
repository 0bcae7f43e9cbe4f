"""A sector of the history goes bad while the node runs, among three members who have the whole chat.

`tidemesh chat` must be whole, or fail.
--delete: the file is deleted instead, after which "it is fetched from the other members".
Control: the file is left alone.
"""

import glob
import os
import time

from basics import NotSetUp, given, soon


def story(r, control, *variant):
    r.cap = 0
    nodes = r.convene(["Amara", "Ben", "Cy", "Dee"])
    amara = nodes[0]
    for number in range(32):
        if nodes[number % 4].must("chat", f"message {number} " + "x" * 200).strip() != "sent":
            raise NotSetUp("a message was not sent")
    amara.leave()
    amara.start("host")
    given(soon(lambda: amara.status()["links"] == 3, 20), "waited in vain for links")
    time.sleep(6)
    history = glob.glob(f"{amara.state}/store/*.history")[0]
    if "--delete" in variant and not control:
        os.remove(history)
    elif not control:
        with open(history, "r+b") as file:
            file.seek(4096)
            file.write(bytes(4096))
    done = amara.run("chat")
    lines = len(done.stdout.splitlines())
    print("warnings in its log:", [line for line in amara.log().splitlines() if "warning" in line])
    return (
        done.returncode == 0 and lines < 32,
        f"`chat` prints {lines} of 32 messages, exits {done.returncode}, and says {done.stderr.strip()!r}",
    )

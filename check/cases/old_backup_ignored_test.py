"""A state folder of 0.2.0 is put back after the new program has been run once, and had nothing to do.

The new program has then left an empty folder `store`. The backup must open whole, or the start must be refused.
Control: the new program has not been run before the backup is put back.
"""

import os
import time

from basics import NotSetUp, sh
from releases import release


def story(r, control):
    r.cap = 0
    names = ["Amara", "Ben", "Cy", "Dee"]
    for name in names:
        r[name].program = release("0.2.0")
    nodes = r.convene(names)
    amara = nodes[0]
    if amara.must("chat", "The bridge is closed").strip() != "sent":
        raise NotSetUp("the message was not sent")
    amara.must("chair", "door", "locked")
    key, own = amara.must("chair", "export-key"), amara.status()["id"]
    time.sleep(1)
    for node in nodes:
        node.leave()
    sh(f"tar -C {amara.state} -cf backup.tar .")

    laptop = r["laptop"]
    os.mkdir(laptop.state)
    if not control:
        laptop.run("join", "--no-port-mapping", "--listen", "127.0.0.1:7499")
    sh(f"tar -C {laptop.state} -xf backup.tar")
    laptop.run("meetings")
    laptop.run("chat", "--saved")
    try:
        laptop.start("host", "--title", "Daily call")
    except NotSetUp:
        if laptop.process.poll() != 1 or control:
            raise
        return False, "the start was refused: " + laptop.log().strip()
    laptop.invite()
    print(*[line for line in laptop.log().splitlines() if line and "tidemesh1_" not in line][:3], sep="\n")
    kept = {
        "identity": laptop.status()["id"] == own,
        "key": laptop.run("chair", "export-key").stdout.strip() == key,
        "chat": "bridge" in laptop.run("chat").stdout,
        "lock": laptop.view()["door"] == "locked",
    }
    return not all(kept.values()), f"`host --title 'Daily call'` on the restored folder has the backup's: {kept}"

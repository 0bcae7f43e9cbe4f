"""Somebody runs the invitation's line, and stays in the lobby. The chair closes the door, and they press Join.

The words are the chair's order. Control: they had pressed Join before it, and so stay in.
"""

import time

from basics import soon
from browser import Chromium, Tab


def story(r, control, *order):
    r.convene("abc")
    r["b"].must("chat", "Before the door closed")
    late = r["d"]
    late.log_begins = 0
    late.process = r.nodes["d"] = late.spawn("d.txt", "join", r.invitation,
                                             "--listen", f"{late.ip}:7400", "--no-port-mapping")
    tab = Tab(Chromium(r, "d"))
    tab.call("Page.navigate", url=late.page())
    tab.use("#name", "", "0")
    time.sleep(5)
    if control:
        tab.submit("#name", "Dee")
        r["a"].id_of("Dee")
    r["a"].must("chair", *order)
    time.sleep(3)
    if not control:
        tab.submit("#name", "Dee")
    r["b"].must("chat", "After the door closed")
    is_in = bool(soon(lambda: r["a"].find("Dee"), 10))
    reads = "After the door" in late.run("chat").stdout + late.run("chat", "--saved").stdout
    standing = late.view()["standing"]
    wanted = "admitted" if control else "locked_out" if "locked" in order else "waiting"
    return ((is_in, reads, standing) != (control, control, wanted),
            f"listed: {is_in}, reads the chat: {reads}, {standing}; the page says {tab.text('body')[:200]!r}")

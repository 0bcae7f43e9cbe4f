"""A member picks a file while its node is frozen for 3 s. The file must go on, and reach the chat.

--guest: it is a guest, and its only host is frozen as the file goes up. Control: nothing is frozen.
"""

import os
import signal
import time
from pathlib import Path

from basics import soon
from browser import Chromium, Tab, gather, guest_link


def story(r, control, *variant):
    gather(r, hosts="b", others="cd", pages="b")
    address = guest_link(r.invite("b"), served=True) if "--guest" in variant else r["b"].page()
    page = Tab(Chromium(r, "sender")).join(address, "Bea")
    r["a"].id_of("Bea")
    page.press("Chat")
    for name in ("map-1.pdf", "map-2.pdf", "map-3.pdf"):
        Path(name).write_bytes(os.urandom(200_000))
        time.sleep(6)
        if is_guest := "--guest" in variant:
            page.attach(name)
            time.sleep(0.7)
        if not control:
            r.send(signal.SIGSTOP, "b")
        if not is_guest:
            page.attach(name)
        time.sleep(3)
        r.send(signal.SIGCONT, "b")
        if not (came := soon(lambda: name in r.chat("a"), 20)):
            break
    return not came, f"{name} reached the chat: {came}; the page says {page.text('#chat-uploads')!r}"

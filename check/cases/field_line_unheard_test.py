"""A guest on a field line begins to send a file of 150 kB, and then presses Unmute and talks. It must be heard at
once.

In the control it sends no file.
"""

import os
import time
from pathlib import Path

from basics import given, soon
from browser import Chromium, Tab, gather, guest_link, with_a_voice
from voices import Listener


def story(r, control):
    gather(r, hosts="b", others="cd")
    ear, page = Listener(r, "a"), Tab(Chromium(r, "guest", with_a_voice()))
    page.call("Page.navigate", url=guest_link(r.invite("b"), served=True))
    page.use("label", "Field line", "it.click()")
    time.sleep(1)
    page.submit("#name", "Gil")
    who = r["a"].id_of("Gil")
    given(soon(lambda: page.has("#summary", "Field line"), 20), "it is not on a field line")
    page.press("Chat")
    time.sleep(5)
    if not control:
        Path("photo.jpg").write_bytes(os.urandom(150_000))
        page.attach("photo.jpg")
    time.sleep(5)
    page.press("Unmute")
    pressed_at = time.monotonic()
    given(soon(lambda: "Gil" in page.text("#speaking")), "the page does not take the sound for speech")
    time.sleep(2)
    shown = [page.text(part) for part in ("#speaking", "#summary")]
    soon(lambda: ear.count(who, 0), 90)
    took = next((at for at, source, *_ in ear.heard if source == who), time.monotonic()) - pressed_at
    return took > 4, f"a member got the first of its speech {took:.1f} s after Unmute; the guest's page said {shown}"

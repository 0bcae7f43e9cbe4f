"""A guest takes some seconds over a private word, and sends it. No file of the browser may have it.

In the control it is typed into no box.
"""

import time
from pathlib import Path

from basics import given, soon
from browser import Browser, gather
from room import Room

WORD = "for the chairs alone"


def story(r: Room, control: bool) -> tuple[bool, str]:
    gather(r, hosts="b")
    page = Browser(r, "guest")
    who = page.visit("b")
    page.press("Chat")
    page.press("Write in private")
    if control:
        r["a"].must("whisper", who, WORD)
    else:
        page.type("#words-text", WORD)
        time.sleep(12)
        page.submit("#words-text", WORD)
    given(soon(lambda: WORD in r["a"].must("whisper") and WORD in page.text("#words-list")), "the word does not come")
    time.sleep(10)
    page.browser.quit()
    files = [str(file) for file in Path("guest.profile").rglob("*")
             if file.is_file() and any(WORD.encode(code) in file.read_bytes() for code in ("utf-8", "utf-16-le"))]
    return bool(files), f"after the browser has quit, the word is in {files}"

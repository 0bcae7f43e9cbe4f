"""A typist's own node is frozen for 10 s, up to nine times. She types on, and the chair names another captioner.

Her words must be in the transcript, or her page must show them to her. In the control the node is not frozen.
"""

import re
import signal
import time

from basics import given, soon
from browser import Chromium, Tab, gather


def story(r, control):
    gather(r, others="bcd", pages="b")
    page = Tab(Chromium(r, "typist")).join(r["b"].page(), "Tess")
    who = r["a"].id_of("Tess")
    lines = lambda: re.findall(r"<(.*?)>", r["a"].run("transcript")[1])
    for turn in range(3 if control else 9):
        r["a"].must("chair", "captioner", who)
        page.submit("#caption-text", f"<first {turn}>")
        given(soon(lambda: f"first {turn}" in lines(), 20), "the first line does not come")
        time.sleep(1)
        if not control:
            r.send(signal.SIGSTOP, "b")
        time.sleep(4)
        page.submit("#caption-text", f"<finished {turn}>")
        page.type("#caption-text", f"<open {turn}>")
        r["a"].must("chair", "captioner", "c")
        if not control:
            time.sleep(6)
            r.send(signal.SIGCONT, "b")
        given(soon(lambda: not page.has("#caption-text", ""), 30), "her box stays")
        time.sleep(2)
        said = page.text("#notices")
        if lost := [
            words for words in (f"finished {turn}", f"open {turn}") if words not in lines() and words not in said
        ]:
            break
    return bool(lost), f"neither saved nor shown: {lost}; the transcript has {lines()}; her page says {said!r}"

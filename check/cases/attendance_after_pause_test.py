"""The chair's node is frozen while one person leaves and another comes. The chair presses the attendance's button.

The file must be whole, or not be saved, or the page must say that it is not whole. In the control nothing is
frozen.
"""

import csv
import signal
import time

from basics import given, soon
from browser import Chromium, Tab, gather


def story(r, control):
    gather(r, others="bcd", pages="a")
    link = r.invite("b")
    page = Tab(browser := Chromium(r, "chair")).join(r["a"].page(), "a")
    page.press("Chair")
    given(soon(lambda: page.has("#attendance", ""), 30), "the button is not offered")
    time.sleep(3)
    if not control:
        r.send(signal.SIGSTOP, "a")
    time.sleep(1)
    r.start("e", "join", link)
    r["b"].id_of("e")
    r["d"].run("leave")
    time.sleep(12)
    pressed = page.has("#attendance", "", "it.click()")
    time.sleep(1)
    r.send(signal.SIGCONT, "a")
    if not pressed or (file := browser.take_download(30)) is None:
        return False, "the page saved nothing while it could not know"
    rows = {row["name"]: row["end"] for row in csv.DictReader(file[1].decode("utf-8-sig").splitlines())}
    time.sleep(6)
    said = " ".join(
        page.text(part)
        for part in ("#notices", "#attendance-incomplete", "#attendance-missed", "#attendance-may-lack")
        if page.has(part, "")
    ).strip()
    truth = {row["name"]: row["end"] for row in r.visits("b")}
    given("e" in truth and truth["d"] == "left", f"b's attendance is {truth}")
    is_wrong = "e" not in rows or not rows.get("d")
    return (
        is_wrong and "attendance" not in said.lower(),
        f"the saved file has {rows}; the meeting has {truth}; the page says {said!r}",
    )

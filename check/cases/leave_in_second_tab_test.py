"""A member has two tabs, presses Record in one and closes it. Leave in the other must stop the recording.

In the control the second tab is opened only after Record.
"""

import time

from basics import given, soon
from browser import Chromium, Tab, gather


def story(r, control):
    gather(r, others="bc", pages="b")
    one = Tab(browser := Chromium(r, "member")).join(r["b"].page(), "Bea")
    two = None if control else Tab(browser).join(r["b"].page(), "Bea")
    one.press("Record")
    given(soon(lambda: r.view("a")["recording"], 20), "the recording does not begin")
    two = two or Tab(browser).join(r["b"].page(), "Bea")
    one.close()
    time.sleep(4)
    offers_stop = two.has("button", "Stop recording")
    two.press("Leave")
    goes_on = not soon(lambda: not r.view("a")["recording"], 20)
    return (
        goes_on,
        f"the last tab offered Stop recording: {offers_stop}; 20 s after Leave the recording goes on: {goes_on}",
    )

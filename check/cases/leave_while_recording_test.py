"""A member presses Record, and later Leave. The visit must end. In the control it presses Stop recording first."""

import time

from basics import given, soon
from browser import Chromium, Tab, gather


def story(r, control):
    gather(r, others="bc", pages="b")
    page = Tab(Chromium(r, "member")).join(r["b"].page(), "Bea")
    who = r["a"].id_of("Bea")
    page.press("Record")
    given(soon(lambda: who in r.view("a")["recording"], 20), "the recording does not begin")
    time.sleep(4)
    if control:
        page.press("Stop recording")
        given(soon(lambda: not r.view("a")["recording"], 20), "the recording does not stop")
        time.sleep(2)
    page.press("Leave")
    given(soon(lambda: page.has("button", "Join meeting")), "the page is not in the lobby")
    given(soon(lambda: not r.view("a")["recording"], 20), "the recording does not stop")
    is_listed = lambda: any(one["id"] == who for one in r.view("a")["people"])
    soon(lambda: not is_listed(), 20)
    page.close()
    soon(lambda: not is_listed(), 25)
    time.sleep(2)
    rows = [(row["left"], row["end"]) for row in r.visits("a") if row["id"] == who]
    given(rows, "Bea has no visit")
    return is_listed() or not rows[-1][0], (
        f"after Leave, the chair lists Bea among the people: {is_listed()}; "
        f"head count {r.view('a')['head_count']}; her visits (left, end): {rows}"
    )

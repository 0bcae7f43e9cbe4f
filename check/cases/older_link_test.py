"""A replaced link still works for all who have been in.

The link is replaced twice. A guest comes by the third link, leaves, and comes back by the second.
In the control it comes back by the first.
"""

import time

from basics import given, soon
from browser import Chromium, Tab, guest_link


def story(r, control):
    r.cap = 50_000
    page = Tab(Chromium(r, "guest"))
    chair, _ = r.convene(["Amara", "Ben"], "--deadline-ms", "1000")
    links = [chair.invite()] + [chair.must("chair", "new-link").split()[-1] for _ in range(2)]
    where = lambda: [among for among in ("people", "waiting") if chair.find("Cy", among)]
    page.join(guest_link(links[2]), "Cy")
    given(soon(lambda: where() == ["people"], 30), "the guest does not get in")
    time.sleep(5)
    page.press("Leave")
    given(soon(lambda: not where()), "the guest does not go")
    page.call("Page.navigate", url="about:blank")
    given(soon(lambda: page.run("location.href") == "about:blank"), "the page stays")
    page.join(guest_link(links[0 if control else 1]), "Cy")
    given(soon(where, 30), "the guest does not come back")
    time.sleep(5)
    return where() != ["people"], f"a guest who has been in came back by an old link, and is in {where()}"

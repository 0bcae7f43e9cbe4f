"""A guest has the meeting open in two tabs, and presses Leave in the older one.

--lock: the tabs came by two members' links. A chair then locks the door. The newer tab, which is in, must stay in.
        In the control both came by one link.
--rejoin: they came by one link. The guest closes the newer tab and presses Join in the older. It must get in, or
still be
        told to reload. In the control there was no second tab.
"""

import time

from basics import given, soon
from browser import Chromium, Tab, gather, guest_link


def story(r, control, *variant):
    gather(r, hosts="bc")
    first, second, locks = r.invite("b"), r.invite("c"), "--lock" in variant
    given(first != second, "both members give the same link")
    old = Tab(browser := Chromium(r, "guest")).join(guest_link(first), "Gil")
    r["a"].id_of("Gil")
    is_in = lambda tab: tab.has("#summary", "Connected")
    if locks or not control:
        new = Tab(browser).join(guest_link(second if locks and not control else first), "Gil")
        given(soon(lambda: is_in(new), 30), "the newer tab does not get in")
    time.sleep(2)
    old.press("Leave")
    time.sleep(3)
    if not locks:
        if not control:
            new.close()
        old.press("Join meeting")
        got_in = soon(lambda: is_in(old), 30)
        said = old.text("#notices")
        return not got_in and "Reload" not in said, f"30 s after Join it is in: {got_in}; the page says {said!r}"
    given(soon(lambda: is_in(new), 30), "the newer tab is not in")
    time.sleep(8)
    given(is_in(new) and r["a"].id_of("Gil"), "the newer tab does not stay in")
    r["a"].must("chair", "door", "locked")
    time.sleep(15)
    is_out = new.has("#outside-title", "")
    return is_out, f"15 s after the lock the newer tab says {new.text('#outside-title' if is_out else '#summary')!r}"

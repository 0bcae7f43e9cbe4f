"""A guest on a field line has its microphone on. Its bridge is cut off from most of the meeting for 80 s, while
another guest
of that bridge talks. When the rest are back, the page must turn the microphone off.

Control: the guest is on an ordinary line. --quiet: it is on a field line, but the other guest does not talk.
"""

import time

from basics import given, soon
from browser import Chromium, Tab, cut_from_members, gather, guest_link, with_a_voice
from voices import Listener


def story(r, control, *variant):
    gather(r, hosts="b", others="cdef")
    members = [r[name].api(900) for name in "acdef"]
    for link in members:
        link.do("present")
    ear, voice, address = Listener(r, "a"), with_a_voice(), guest_link(r.invite("b"), served=True)
    page = Tab(Chromium(r, "far", voice))
    page.call("Page.navigate", url=address)
    page.use("label", "Field line", "0" if control else "it.click()")
    time.sleep(1)
    page.submit("#name", "Fay")
    other = Tab(Chromium(r, "near", voice)).join(address, "Gil")
    who, _ = r["a"].id_of("Fay"), r["a"].id_of("Gil")
    for each in (page, other):
        each.press("Chat")
    for each in [page] if "--quiet" in variant else [page, other]:
        each.press("Unmute")
    given(soon(lambda: ear.count(who, 0), 20), "the guest is not heard")
    time.sleep(3)
    heal = cut_from_members(r, "b")
    time.sleep(30)
    other.submit("#chat-text", "we are cut off")
    time.sleep(50)
    count, has_message = page.text("#headcount"), page.has("#chat-list .message", "")
    given(len(r.view("b")["people"]) == 3, "the bridge has not given the others up")
    heal()
    given(soon(lambda: len(r.view("b")["people"]) == len(r.view("a")["people"]) == 8, 30), "the cut does not heal")
    time.sleep(15)
    heard = ear.count(who, time.monotonic() - 3)
    return heard > 0, (
        f"12 to 15 s after the cut healed, a member beyond it got {heard} frames of the guest's speech; at "
        "the end of the "
        f"cut, with 2 people left, its page said {count!r}, and had a message of 50 s before: {has_message}"
    )

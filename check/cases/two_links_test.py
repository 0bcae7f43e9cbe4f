"""A guest is in with the microphone on, and then joins in a second tab by another member's link to the same meeting.

The newer tab must have the meeting alone. It is muted, so nothing may be heard. In the control both use one link.
"""

import time

from basics import given, soon
from browser import Chromium, Tab, gather, guest_link, with_a_voice
from voices import Listener


def story(r, control):
    gather(r, hosts="bc")
    first, second = r.invite("b"), r.invite("c")
    given(first != second, "both members give the same link")
    ear, browser = Listener(r, "a"), Chromium(r, "guest", with_a_voice())
    old = Tab(browser).join(guest_link(first), "Gil")
    who = r["a"].id_of("Gil")
    old.press("Unmute")
    given(soon(lambda: ear.count(who, 0) > 20, 30), "the guest is not heard")
    new = Tab(browser).join(guest_link(first if control else second), "Gil")
    given(soon(lambda: new.has("button", "Unmute"), 20), "the second tab is not in")
    time.sleep(8)
    since, samples = time.monotonic(), []
    while time.monotonic() < since + 40:
        samples.append("Not connected" in new.text("#summary") or "has gone" in new.text("#notices"))
        time.sleep(0.1)
    print("older tab:", repr(old.text("#notices")), "newer tab:", repr(new.text("#notices")))
    heard, drops = ear.count(who, since), sum(b and not a for a, b in zip([False] + samples, samples))
    visits = sum(row["id"] == who for row in r.visits("a"))
    given(new.has("button", "Unmute"), "the newer tab is not muted")
    return heard > 0 or drops > 1, (
        f"in 40 s with the newer tab muted, a member got {heard} frames of the guest's speech; the newer tab "
        "lost the meeting "
        f"{drops} times, for {100 * sum(samples) // len(samples)}% of the time; the older tab says 'somewhere else': "
        f"{'somewhere else' in old.text('#notices')}; rows in the attendance: {visits}"
    )

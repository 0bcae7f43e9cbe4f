"""A removed caller's number stays out until a chair lets it back in.

hung-up: the caller hangs up a second before the chair removes them, and calls again.
two-calls: the removed caller dials twice from the same number, and keys the PIN in on both calls.
The control removes a caller who is on the line, and who then calls once.
"""

import time

from basics import given, soon
from caller import Line, meeting_with_bridge


NUMBER = "15550000789"


def story(r, control, variant):
    chair, _, provider = meeting_with_bridge(r)
    callers = lambda among: [each["name"] for each in chair.view()[among] if each["name"].startswith("Tel.")]

    def key_in_the_pin(line):
        for key in chair.pin():
            line.press_by_info(key)
            time.sleep(0.12)

    key_in_the_pin(first := Line(provider, NUMBER))
    name = given(soon(lambda: callers("people"), 15), "the caller does not get in")[0]
    time.sleep(1)
    if variant == "hung-up" and not control:
        first.hang_up()
        time.sleep(1)
    chair.must("chair", "remove", name)
    given(soon(lambda: first.ended, 20), "the bridge does not hang up")
    time.sleep(2)
    for line in [Line(provider, NUMBER) for _ in range(2 if variant == "two-calls" and not control else 1)]:
        key_in_the_pin(line)
    time.sleep(6)
    inside = callers("people")
    return inside, f"removed: {callers('removed')}; in the meeting from the same number: {inside}"

"""A chair whose clock is slow names the next captioner while it is first in. Saved lines then vanish from every
transcript.

Control: the chair's clock is right.
"""

import time

from basics import given, soon


def story(r, control):
    r.set_clock("a", 0 if control else -3600)
    r.convene("abcd")
    time.sleep(2)
    r["a"].must("chair", "captioner", "b")
    lines = [f"line {number}" for number in range(8)]
    given(soon(lambda: r.view("b").get("captioner")), "b is not named")
    r["b"].must("caption", typed="\n".join(lines) + "\n")
    given(soon(lambda: all(r[name].transcript()[:2] == (0, lines) for name in "abcd")), "the lines do not spread")
    c = r["c"].id()
    for name in "dcba":
        r[name].leave()

    r.start("a", "host")  # the next call
    r["a"].must("chair", "captioner", c)
    for name in "bcd":
        r.start(name, "join")
    r.meet("abcd")
    time.sleep(3)
    r["a"].must("chair", "captioner", c)  # an order with the right date does not undo it
    time.sleep(1)
    r["c"].must("caption", typed="next call\n")
    lines.append("next call")
    soon(
        lambda: all(r[name].transcript("--all")[:2] == (0, lines) for name in "abcd"), 25
    )  # time for the chair to correct its date
    seen = {name: r[name].transcript("--all")[:2] for name in "abcd"}
    return any(
        got != lines for _, got in seen.values()
    ), f"all four had 8 lines; now `transcript --all` gives (exit, lines) {seen}"

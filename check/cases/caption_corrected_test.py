"""A caption that is corrected by its number moves to the end of the transcript.

Control: no line is corrected.
"""

import time

from basics import given, soon


def story(r, control):
    r.convene("abc")
    r["a"].must("chair", "captioner", "b")
    given(soon(lambda: r.view("b").get("captioner")), "b is not named")
    lines, numbers = ["Is the nroth bridge open?", "No.", "Is the south bridge open?", "Yes."], []
    for text in lines:
        numbers.append(given(r["b"].do("caption", text=text), "caption")[1]["line"])
        time.sleep(0.5)
    if not control:
        lines[0] = "Is the north bridge open?"
        given(r["b"].do("caption", text=lines[0], line=numbers[0])[0], "the correction")
    given(
        soon(lambda: all(sorted(r[name].transcript()[1]) == sorted(lines) for name in "abc")), "the lines do not spread"
    )
    code, got, _ = r["c"].transcript()
    return any(r[name].transcript()[1] != lines for name in "abc"), f"exit {code}, transcript {got}"

"""The captions stop coming, so the chair names the same captioner again. All that it writes beyond the cut is then
dropped, with no sign.

Control: the chair does not repeat the order.
"""

import time

from basics import given, soon


def story(r, control):
    r.convene("abcd")
    b = r["b"].id()
    r["a"].must("chair", "captioner", b)
    given(
        soon(lambda: r["b"].do("caption", text="before")[0]) and soon(lambda: r["a"].transcript()[1]), "the first line"
    )
    lines = ["before"] + [f"line {number}" for number in range(8)]
    with r.cut("bc"):
        if not control:
            r["a"].must("chair", "captioner", b)
        time.sleep(7)
        given(r["b"].run("caption", typed="\n".join(lines[1:]) + "\n")[0] == 3, "the lines are not pending")
        given(soon(lambda: r["c"].transcript()[1] == lines), "the lines do not reach c")
    r.meet("abcd")
    time.sleep(5)
    r["b"].must("caption", typed="after\n")
    lines.append("after")
    soon(lambda: all(r[name].transcript()[1] == lines for name in "abcd"), 20)
    seen = {name: r[name].transcript()[:2] for name in "abcd"}
    return (
        any(got != lines for _, got in seen.values()),
        "the only captioner wrote 10 lines; `transcript` gives (exit, lines) "
        f"{ {name: (code, len(got)) for name, (code, got) in seen.items()} }",
    )

"""A typist's own node is frozen for 10 s, and she types on. The transcript must have her lines in her order.

In the control the node is not frozen.
"""

import re
import signal
import time

from basics import given, soon
from browser import Chromium, Tab, gather


def story(r, control):
    gather(r, others="bcd", pages="b")
    page = Tab(Chromium(r, "typist")).join(r["b"].page(), "Tess")
    r["a"].must("chair", "captioner", r["a"].id_of("Tess"))
    lines = lambda: [int(number) for number in re.findall(r"<(.*?)>", r["a"].run("transcript")[1])]
    typed = []

    def types():
        typed.append(len(typed) + 1)
        page.submit("#caption-text", f"<{typed[-1]}>")

    types()
    given(soon(lambda: lines() == typed, 20), "the first line does not come")
    for _ in range(3):
        time.sleep(2)
        if not control:
            r.send(signal.SIGSTOP, "b")
        for _ in range(3):
            types()
            time.sleep(3.4)
        r.send(signal.SIGCONT, "b")
        soon(lambda: lines() == typed, 15)
        if lines() != typed:
            break
    return (
        lines() != typed,
        f"she typed {typed}; tidemesh transcript exits {r['a'].run('transcript')[0]} with {lines()}",
    )

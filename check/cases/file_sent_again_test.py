"""A file that its sender has sent once before is called `sent` at once, though no other member has it.

a sends a file. b, c and d delete their copies, as files.md allows. a sends it again, is told `sent`, and is then
lost.
Control: the second file differs by one byte.
--others: nobody deletes anything. b, c and d leave, and the second sending is to three new members.
"""

import os
import shutil
import time
from pathlib import Path

from basics import given


def story(r, control, *variant):
    r.cap = 2500  # under 3 Mbit/s nobody takes spare copies, so only the sender's custody is at work
    r.convene("abcd")
    data = os.urandom(300_000)
    Path("map.pdf").write_bytes(data)
    given(r["a"].must("file", "send", "map.pdf") == "sent", "the first sending")
    others = "bcd"
    if "--others" in variant:
        for name in others:
            r[name].leave()
        others = "efg"
        for name in others:
            r.start(name, "join", r.invitation)
    else:
        for name in others:
            r[name].leave()
            for folder in Path(name, "store").glob("*.files"):
                shutil.rmtree(folder)
            r.start(name, "join")
    r.meet("a" + others)
    time.sleep(3)
    if control:
        Path("map.pdf").write_bytes(data := data + b"!")
    began = time.monotonic()
    code, said, _ = r["a"].run("file", "send", "map.pdf", "--name", "again.pdf")
    took = time.monotonic() - began
    if (code, said.strip()) != (0, "sent"):
        return False, f"the second sending is not confirmed: {said.strip()!r}"
    time.sleep(10)
    r.stop("a")
    holders = [name for name in others if any(p.read_bytes() == data for p in Path(name, "store").glob("*.files/*"))]
    code, _, err = r[others[0]].run("file", "get", "again.pdf", "--to", "got.pdf")
    got = code == 0 and Path("got.pdf").read_bytes() == data
    return (
        not got,
        f"`sent` after {took:.2f} s; 10 s later the holders are {holders}; with only the sender lost, get "
        f"gives {err.strip() or 'the file'!r}",
    )

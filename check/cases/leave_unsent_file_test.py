"""`tidemesh leave` exits 0 and says nothing, though nobody else has the file that this node has put in the chat.

Control: the file is small, so it is safe in time.
"""

import os
from pathlib import Path

from basics import given, soon


def story(r, control):
    r["b"].cap = 2000
    r.convene("abcd")
    Path("map.pdf").write_bytes(os.urandom(100_000 if control else 20_000_000))
    sender = r.spawn("b", "file", "send", "map.pdf")
    given(soon(lambda: "map.pdf" in r["a"].run("file", "list")[1]), "the message does not spread")
    code, out, err = r["b"].leave()
    sender.wait(20)
    got, _, why = r["a"].run("file", "get", "map.pdf", "--to", "got.pdf", patience=140)
    return (
        code == 0 and "file" not in out + err and got != 0,
        f"`leave` exits {code} and says {(out + err).strip()!r}; get gives {why.strip() or 'the file'!r}",
    )

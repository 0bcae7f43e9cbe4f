"""The disk of the organiser, who leads the keepers, fills up in a call. The others must go on saving.

The word is who is in the call. Control: the disk has room.
"""

import time
from pathlib import Path

from basics import given, soon
from probes_disks import with_disks


def story(r, control, names):
    with_disks(r, "a")
    r.convene(names)
    r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    given(soon(lambda: len(r.view("a").get("keepers", ())) == len(names)), "they do not all keep")
    if not control:
        Path("a.full").touch()
    began = time.monotonic()
    is_saved = r["b"].casts("Yes")
    is_saved = is_saved or soon(lambda: '"counted"' in r["b"].run("vote", "--json").stdout, 30)
    took = time.monotonic() - began
    code, _, why = r["b"].run("vote")
    return not is_saved or code != 0, f"after {took:.1f} s it is saved: {is_saved}; `vote` exits {code}: {why!r}"

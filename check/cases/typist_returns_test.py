"""A typist presses Leave. A colleague takes over. She comes back and is named again. Each line must be there once.

--member: she is on a member's page, and not a guest. Control: nobody else is named meanwhile.
"""

import re
import time

from basics import given, soon
from browser import Chromium, Tab, gather, guest_link


def story(r, control, *variant):
    gather(r, hosts="b", others="c", pages="b")
    address = r["b"].page() if "--member" in variant else guest_link(r.invite("b"))
    page = Tab(Chromium(r, "typist")).join(address, "Tess")
    who = r["a"].id_of("Tess")
    lines = lambda: re.findall(r"<(.*?)>", r["a"].run("transcript")[1])
    r["a"].must("chair", "captioner", who)
    page.submit("#caption-text", "<good morning>")
    given(soon(lambda: lines() == ["good morning"], 20), "the first line does not come")
    page.type("#caption-text", "<send two trucks>")
    page.press("Leave")
    given(soon(lambda: len(lines()) == 2, 20), "Leave does not send the open line")
    if not control:
        r["a"].must("chair", "captioner", "c")
        given(soon(lambda: r.view("c").get("captioner") == r.view("c")["people"][0]["id"]), "c is not named")
        given(r["c"].run("caption", typed="<a colleague goes on>\n")[0] == 0, "c cannot write")
    time.sleep(8)
    page.press("Join meeting")
    r["a"].id_of("Tess")
    time.sleep(3)
    if not control:
        r["a"].must("chair", "captioner", who)
    page.submit("#caption-text", "<back again>")
    given(soon(lambda: "back again" in lines(), 20), "the last line does not come")
    time.sleep(5)
    seen = lines()
    return len(seen) != len(set(seen)), f"tidemesh transcript exits {r['a'].run('transcript')[0]} with {seen}"

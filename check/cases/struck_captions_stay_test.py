"""A chair removes the captioner with --hide. Its lines must go from the pages. In the control the pages reload after
that.
"""

import time

from basics import given, soon
from browser import Chromium, Tab, gather, guest_link


def story(r, control):
    gather(r, hosts="b", others="cd", pages="d")
    browser = Chromium(r, "viewers")
    pages = {
        "guest": Tab(browser).join(guest_link(r.invite("b"), served=True), "Gil"),
        "member": Tab(browser).join(r["d"].page(), "Dee"),
    }
    who = r["a"].id_of("c")
    r["a"].must("chair", "captioner", who)
    for page in pages.values():
        page.press("Show captions")
    given(r["c"].run("caption", typed="The dam has broken.\n")[0] == 0, "c cannot write")
    showing = lambda: [name for name, page in pages.items() if page.has("#caption-lines", "The dam")]
    given(soon(lambda: len(showing()) == 2), "the pages do not show the line")
    r["a"].must("chair", "remove", who, "--hide")
    given(soon(lambda: all("dam" not in r[name].run("transcript")[1] for name in "abd")), "the nodes do not strike it")
    r["a"].must("chair", "captioner", r["a"].id_of("a"))
    if control:
        for page in pages.values():
            page.reload()
    time.sleep(15)
    return bool(showing()), f"15 s after remove --hide, the struck line is on show on these pages: {showing()}"

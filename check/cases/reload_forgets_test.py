"""A guest's host loses its way to the other members, takes two captions and a changed vote, and crashes. The guest
reloads.

At the next host the transcript must have those lines, or say that lines are missing. With --vote, the later ballot
must
count. In the control the guest does not reload.
"""

import re
import time

from basics import given, soon
from browser import ADDRESS, Chromium, Tab, cut_from_members, gather, guest_link


def story(r, control, *variant):
    gather(r, hosts="bc", others="d")
    show_c = r.drop(f"ip saddr {ADDRESS} ip daddr {r['c'].ip}", f"ip daddr {r['c'].ip} meta l4proto tcp")
    page = Tab(Chromium(r, "guest")).join(guest_link(r.invite("b"), served=True), "Gil")
    lines = lambda: re.findall(r"<(.*?)>", r["a"].run("transcript")[1])
    counts = lambda node: r.view(node)["votes"][0]["counts"]
    r["a"].must("chair", "captioner", r["a"].id_of("Gil"))
    r["a"].must("chair", "ask", "Where to?", "north", "south")
    page.submit("#caption-text", "<one>")
    page.press("Votes")
    page.press("north")
    given(soon(lambda: lines() == ["one"] and counts("a") == [1, 0], 20), "the first line or vote does not come")
    time.sleep(3)
    cut_from_members(r, "b")
    page.submit("#caption-text", "<two>")
    page.submit("#caption-text", "<three>")
    page.press("south")
    given(
        soon(
            lambda: (
                "<three>" in page.text("#caption-lines")
                and counts("b") == [0, 1]
                and re.search("Sending|[Pp]ending", page.text("#vote-list"))
            )
        ),
        "the host does not take them",
    )
    r.stop("b")
    time.sleep(3)
    if not control:
        page.reload()
    show_c()
    page.submit("#caption-text", "<four>")
    given(soon(lambda: "four" in lines(), 60), "the guest does not come back")
    soon(lambda: len(lines()) == 4 and counts("a") == [0, 1], 15)
    if "--vote" in variant:
        return counts("a") != [
            0,
            1,
        ], f"the page had said that south was pending; the chair's count of north and south is {counts('a')}"
    code, text, _ = r["a"].run("transcript")
    return len(
        lines()
    ) < 4 and code == 0, f"tidemesh transcript exits {code} with {lines()}; it marks a gap: {'missing' in text}"

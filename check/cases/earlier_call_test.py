"""A newcomer with the link comes on the second day, and looks for the first day's chat, file, captions and ballots.

They must get today's, and nothing of the first day on any interface or on their disk. Control: a chair admits them,
and they get it all.
"""

import time
from pathlib import Path

from basics import soon
from browser import Browser, Chromium, Tab

SECRETS = "Convoy at dawn", "route-plan", "Go by boat", "the northern ford"


def story(r, control):
    r.convene("abc")
    Path("route-plan.txt").write_text(SECRETS[3])
    r["b"].must("chat", SECRETS[0])
    r["b"].must("file", "send", "route-plan.txt")
    r["a"].must("chair", "captioner", "a")
    r["a"].must("caption", typed=f"{SECRETS[2]}\n")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    r["a"].must("vote", "Yes")
    r["a"].must("chair", "close-vote")
    for name in "cba":
        r[name].leave()
    for name in "abcd":
        r.set_clock(name, 86400)
        r.start(name, *(["host"] if name == "a" else ["join", r.invitation]), page=name == "d")
        if name == "c":
            r.meet("abc")
            r["b"].must("chat", "Good morning")
    tabs = [Tab(Chromium(r, "d")).join(r["d"].page(), "d"), guest := Browser(r, "Gita")]
    guest.visit("a")
    r.meet("abcd")
    for name in ("d", "Gita") * control:
        r["a"].must("chair", "admit", name)
    time.sleep(12)
    for tab in tabs:
        tab.has("button", "Chat", "it.click()")
    pages = [soon(lambda: "Good morning" in (text := tab.run("document.body.textContent")) and text) or ""
             for tab in tabs]
    reads = [r["d"].run(*line.split()) for line in ("chat", "file list", "transcript --all", "vote", "attendance")]
    r["d"].run("file", "get", "route-plan.txt", "--to", "d/fetched")
    on_disk = b"".join(file.read_bytes() for file in Path("d").rglob("*") if file.is_file()).decode(errors="replace")
    places = {"commands": "".join(each.stdout for each in reads), "disk": on_disk, "page": pages[0], "guest": pages[1]}
    found = {place: sum(secret in text for secret in SECRETS) for place, text in places.items()}
    wanted = {"commands": 3, "disk": 4, "page": 2, "guest": 2} if control else dict.fromkeys(places, 0)
    is_right = all(found[place] >= count if control else not found[place] for place, count in wanted.items())
    has_today = all("Good morning" in text for text in places.values())
    has_today &= r["d"].vote(question).get("counts") == [1, 0]
    codes = [each.returncode for each in reads]
    return (not is_right or not has_today or any(codes),
            f"of the first day: {found}; has today's: {has_today}; exits {codes}")

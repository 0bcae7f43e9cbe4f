"""A guest picks 35 small files at once, up to four times. Each must reach the chat, or be shown as not sent.

In the control it picks 5.
"""

import time
from pathlib import Path

from basics import soon
from browser import Chromium, Tab, gather, guest_link


def story(r, control):
    gather(r, hosts="b", others="cd")
    page = Tab(Chromium(r, "guest")).join(guest_link(r.invite("b")), "Gil")
    r["a"].id_of("Gil")
    page.press("Chat")
    names = []
    for turn in range(4):
        time.sleep(10)
        picked = [f"site-{turn}-{number}.csv" for number in range(5 if control else 35)]
        for name in picked:
            Path(name).write_text(f"{name},water,meals\n" * 20)
        page.attach(*picked)
        names += picked
        soon(lambda: "Sending" in page.text("#chat-uploads"), 2)
        soon(lambda: "Sending" not in page.text("#chat-uploads"), 60)
        if stuck := page.text("#chat-uploads").count("Sending"):
            break
    return stuck > 0, (
        f"of {len(names)} files of about 500 bytes, {len(r.chat('a'))} are in the chat, "
        f"{page.text('#chat-uploads').count('Not sent')} "
        f"are shown as not sent, and {stuck} still say Sending after up to a minute; the header says "
        f"{page.text('#summary')!r}"
    )

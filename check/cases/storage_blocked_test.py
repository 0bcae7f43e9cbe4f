"""A guest's Chromium is set not to let sites save data. The guest must get in and chat. In the control it is not set
so.
"""

import json
import time
from pathlib import Path

from basics import given, soon
from browser import Chromium, Tab, gather, guest_link


def story(r, control):
    gather(r, hosts="bc")
    if not control:
        Path("guest.profile/Default").mkdir(parents=True)
        Path("guest.profile/Default/Preferences").write_text(
            json.dumps({"profile": {"default_content_setting_values": {"cookies": 2}}})
        )
    page = Tab(Chromium(r, "guest")).join(guest_link(r.invite("b"), served=True), "Gil")
    is_blocked = page.run("try { localStorage.length; false } catch { true }")
    given(is_blocked != control, "the browser has not taken the setting")
    time.sleep(5)
    page.press("Chat")
    page.submit("#chat-text", "hello")
    is_in = soon(lambda: "hello" in r.chat("a"), 15)
    return not is_in, (
        f"storage blocked: {is_blocked}; its message came: {is_in}; the header says {page.text('#summary')!r}; "
        f"the page says {page.text('#notices')!r}"
    )

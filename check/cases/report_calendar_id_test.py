"""A chair downloads the calendar file, replaces the link, and downloads it again to update the calendar.
A calendar knows an event by its UID. In the control the link is not replaced.
"""

import re

from basics import given
from browser import Chromium, Tab


def story(r, control):
    amara = r.start("Amara", "host", "--title", "Daily call", page=True)
    page = Tab(browser := Chromium(r, "chair")).join(amara.page(), "Amara")

    def event():
        page.press("Invite")
        for box, value in (
            ("#guest-page", "https://example.org/guest.html"),
            ("#event-start", "2030-03-04T09:00"),
            ("#event-repeats", "FREQ=DAILY"),
        ):
            page.use(
                box,
                "",
                f"it.value = {value!r}, ['input', 'change'].map(kind => it.dispatchEvent(new Event(kind, "
                f"{{bubbles: true}})))",
            )
        page.press("Download a calendar file")
        _, file = given(browser.take_download(), "nothing is saved")
        page.press("Done")
        return re.search(r"^UID:(\S+)", file.decode().replace("\r\n ", ""), re.M)[1]

    first = event()
    if not control:
        amara.must("chair", "new-link", "--now")
    second = first if control else event()
    return first != second, f"the UIDs are {first} and {second}"

"""A chair downloads the transcript in a time zone whose date is not that of UTC just now. In the control she is in
UTC.
"""

import time

from basics import given
from browser import Chromium, Tab


def story(r, control):
    zone = "UTC" if control else "Pacific/Kiritimati" if time.gmtime().tm_hour >= 10 else "Pacific/Pago_Pago"
    r.environment["TZ"] = zone
    amara = r.start("Amara", "host", "--title", "Daily call", page=True)
    amara.must("chair", "captioner", "Amara")
    amara.must("caption", typed="Good morning.\n")
    day = amara.must("transcript")[:10]
    page = Tab(browser := Chromium(r, "chair")).join(amara.page(), "Amara")
    page.press("Chair")
    page.use("#chair button", "Download the transcript", "it.click()")
    name, _ = given(browser.take_download(), "nothing is saved")
    return day not in name, f"the call of {day} in {zone} is saved as {name}"

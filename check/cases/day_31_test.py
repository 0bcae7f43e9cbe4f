"""The door is a waiting room. The organiser admits a relay, and makes a guest her deputy. Thirty days later the deputy
holds the call by that relay, at the same hour. In the control it is 29 days later.
"""

import time

from basics import given, soon
from browser import Chromium, Tab, guest_link


LEAD_S = 45  # the second call goes on until it is past the hour of the admission
SHIFTED_DATE = """{
  const Real = Date, ms = %d;
  globalThis.Date = class extends Real {
    constructor(...given) { super(...(given.length ? given : [Real.now() + ms])); }
    static now = () => Real.now() + ms;
  };
}"""


def story(r, control):
    r.cap, shift = 50_000, -(29 if control else 30) * 86400 + LEAD_S
    first = Tab(browser := Chromium(r, "deputy"), SHIFTED_DATE % (shift * 1000))
    for name in ("Amara", "Relay"):
        r.set_clock(name, shift)
    amara = r.start("Amara", "host", "--title", "Daily call")

    def admit():
        given(soon(lambda: amara.view()["waiting"], 30), "nobody waits")
        amara.must("chair", "admit", "--all")

    amara.must("chair", "door", "waiting-room")
    relay = r.start("Relay", "join", amara.invite(), "--relay")
    admit()
    same_hour = time.monotonic() + LEAD_S
    link = guest_link(relay.wait_for("admitted").invite())
    first.join(link, "Grace")
    admit()
    given(soon(lambda: amara.find("Grace"), 30), "the guest does not get in")
    amara.must("chair", "appoint", "Grace")
    first.use("button", "Chair", "0")
    first.press("Leave")
    time.sleep(1)
    browser.quit()
    amara.leave()
    relay.leave()

    r.set_clock("Relay", 0)
    relay.start("join", "--relay")
    page = Tab(Chromium(r, "deputy")).join(link, "Grace")
    given(soon(lambda: "Connected" in page.text("body"), 30), "the call is not on")
    given(time.monotonic() < same_hour, "the second call began too late")
    time.sleep(same_hour + 25 - time.monotonic())
    return "Not connected" in page.text("body"), f"past the hour, the deputy's page says {page.text('#summary')!r}"

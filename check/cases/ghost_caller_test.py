"""A telephone dies with no goodbye.
  tcp   it had called by TCP, and nothing listens there any more
  404   the provider answers the bridge's question with that status; also 480 and 503
In the control the provider answers 481.
"""

import time

from basics import soon
from caller import Line, Softphone, meeting_with_bridge


def story(r, control, *variant):
    status = "481" if control else next((word for word in variant if word.isdigit()), None)
    chair, gate, provider = meeting_with_bridge(r, "udp" if status and not control else "tcp")
    phone = (Line if status else Softphone)(provider, "15550100789")
    phone.come_in(chair, "Tel. *789")
    time.sleep(2)
    if status:
        phone.reply, phone.sound = status + " Gone", b""
    else:
        phone.process.kill()
    began = time.monotonic()
    is_gone = soon(lambda: time.sleep(1) or not chair.find("Tel. *789"), 140)
    seconds = time.monotonic() - began
    time.sleep(2)
    visit = next(each for each in r.visits("chair") if each["name"] == "Tel. *789")
    return not is_gone, (
        f"({status or 'tcp'}) {seconds:.0f} s after the telephone died, it is "
        f"{'gone' if is_gone else 'still in People'}; "
        f"its visit: {visit['arrived']} to {visit['left'] or 'now'} {visit['end']}"
    )

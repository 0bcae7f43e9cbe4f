"""Logs go to standard error and hold no secrets, and the PIN is as secret as the link.

It reads the logs of a node and of its telephone bridge. The control starts no bridge.
"""

import time

from basics import text_of
from caller import Provider


def story(r, control):
    (node,) = r.convene(["Amara"])
    pin = node.pin()
    if not control:
        Provider(node)
    time.sleep(6)
    leaks = [line for line in (node.log() + text_of("phone.log")).splitlines() if pin in line.replace(" ", "")]
    return leaks, f"the PIN is {pin}; " + (f"standard error has: {leaks[0]}" if leaks else "no log has it")

"""Under 0.1.0 a deputy is muted by name, then `unmute --all` and `mute --all` are given. The deputy can speak.

After the upgrade it must still be able to.
Control: the deputy was never muted by name.
"""

import time

from basics import PROGRAM, NotSetUp
from releases import release


def is_muted(node):
    return any(person.get("muted") for person in node.view()["people"] if person["name"] == "Ben")


def story(r, control):
    r.cap = 0
    names = ["Amara", "Ben"]
    for name in names:
        r[name].program = release("0.1.0")
    amara, ben = r.convene(names)
    for order in ["appoint Ben", "title Monday" if control else "mute Ben", "unmute --all", "mute --all"]:
        amara.must("chair", *order.split())
        time.sleep(1)
    if is_muted(amara) or is_muted(ben):
        raise NotSetUp("the earlier release has the deputy muted")
    for node in (ben, amara):
        node.leave()
        node.program = PROGRAM
    amara.start("host")
    ben.start("join")
    amara.sees(2)
    return is_muted(amara), f"the deputy was not muted before the upgrade; after it, muted is {is_muted(amara)}"

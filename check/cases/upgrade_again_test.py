"""Upgrade, go back to 0.2.0 by copying the saved folder back, hold a call, and upgrade again.

What 0.2.0 confirmed in that call must be there, or the start must be refused.
Control: the state folder is deleted before the copy is put back.
"""

import time

from basics import PROGRAM, NotSetUp, given, sh, soon
from releases import release


def restart(nodes, program):
    for node in nodes:
        node.program = program
        node.start("host" if node is nodes[0] else "join")


def stop(nodes):
    for node in reversed(nodes):
        node.leave()


def story(r, control):
    r.cap = 0
    earlier = release("0.2.0")
    names = ["Amara", "Ben", "Cy", "Dee", "Eve"]
    for name in names:
        r[name].program = earlier
    nodes = r.convene(names)
    amara, eve = nodes[0], nodes[-1]
    amara.must("chat", "Monday")
    stop(nodes)
    for node in nodes:
        sh(f"cp -a {node.state} {node.state}.copy")
    restart(nodes, PROGRAM)
    amara.sees(5)
    stop(nodes)
    for node in nodes:
        sh(
            f"rm -r {node.state}; cp -a {node.state}.copy {node.state}"
            if control
            else f"cp -a {node.state}.copy/. {node.state}"
        )
    restart(nodes, earlier)
    for node in nodes:
        node.sees(5)
    if amara.must("chat", "Wednesday").strip() != "sent":
        raise NotSetUp("the message was not sent")
    amara.must("chair", "remove", "Eve")
    given(soon(lambda: eve.view()["standing"] == "removed", 20), "waited in vain for the removal")
    stop(nodes)
    try:
        restart(nodes, PROGRAM)
    except NotSetUp:
        if amara.process.poll() != 1 or control:
            raise
        return False, "the start was refused: " + amara.log().strip()
    time.sleep(8)
    chat, standing = amara.run("chat"), eve.view()["standing"]
    print("warnings in the logs:", [line for node in nodes for line in node.log().splitlines() if "warning" in line])
    lost = "Wednesday" not in chat.stdout
    return (
        lost or standing != "removed",
        f"the message that was sent is {'gone' if lost else 'there'} (exit {chat.returncode}); Eve, who was "
        f"removed, is {standing}",
    )

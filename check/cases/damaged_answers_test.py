"""The organiser is first in, and one sector of its history reads as zeros. Each answer must be whole, or fail.

vote        `tidemesh vote` and `chair ballots`, alone
transcript  `tidemesh transcript`, alone
newcomer    `tidemesh chat`, once somebody new has joined
Control: the sector is left as it was.
"""

import glob
import json
import os
import time

from basics import NotSetUp, given, soon


SECTOR = 4096


def story(r, control, *variant):
    r.cap = 0
    case = variant[0]
    nodes = r.convene(["Amara", "Ben", "Cy", "Dee"])
    amara, ben = nodes[:2]
    amara.must("chair", "captioner", "Ben")
    amara.must("chair", "ask", "Move the depot?")
    time.sleep(1)
    ben.must("caption", typed="The bridge is open.\n")
    amara.must("vote", "no")
    amara.must("chat", "first")
    time.sleep(3)
    history = glob.glob(f"{amara.state}/store/*.history")[0]
    # Some talk, so that what follows lies in the file's second sector.
    for _ in range(15):
        if os.path.getsize(history) < SECTOR:
            amara.must("chat", "talk " * 50)
    for node in nodes[1:]:
        node.must("vote", "yes")
    ben.must("caption", typed="Correction: the bridge is closed.\n")
    if ben.must("chat", "Ben's message").strip() != "sent":
        raise NotSetUp("the message was not sent")
    given(
        soon(lambda: json.loads(amara.must("vote", "--json"))["counts"] == [3, 1, 0], 20),
        "waited in vain for the ballots",
    )
    amara.must("chair", "close-vote")
    for node in reversed(nodes):
        node.leave()
    if not control:
        with open(history, "r+b") as file:
            file.seek(SECTOR)
            file.write(bytes(min(SECTOR, os.path.getsize(history) - SECTOR)))

    amara.start("host").invite()
    alone = amara.run("chat")
    print(f"alone, `chat` exits {alone.returncode}")
    if case == "vote":
        vote, ballots = amara.run("vote", "--json"), amara.run("chair", "ballots")
        counts = json.loads(vote.stdout)["counts"] if vote.stdout else None
        rows = len(ballots.stdout.splitlines()) - 1
        return (
            (vote.returncode == 0 and counts != [3, 1, 0]) or (ballots.returncode == 0 and rows != 4),
            f"the closed vote was [3, 1, 0]; `vote` gives {counts}, exit {vote.returncode}; `ballots` gives "
            f"{rows} of 4, exit {ballots.returncode}",
        )
    if case == "transcript":
        done = amara.run("transcript")
        return (
            done.returncode == 0 and "Correction" not in done.stdout,
            f"`transcript` gives {len(done.stdout.splitlines())} of 2 lines, exit {done.returncode}",
        )
    r["Zed"].start("join", r.invitation)
    amara.sees(2)
    time.sleep(3)
    done = amara.run("chat")
    has = "Ben's message" in done.stdout
    return (
        done.returncode == 0 and not has,
        f"beside a newcomer `chat` {'has' if has else 'lacks'} the message that was sent, exits "
        f"{done.returncode}, and says {done.stderr.strip()!r}",
    )

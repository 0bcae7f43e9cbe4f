"""The audit's second story: thumbnails, a chair's orders and chat, while nodes fail and lose their disks."""

import audit_cast as cast
from audit_story import WITNESS, busiest, freeze, gather
from meeting import Meeting

MUTED, BARRED, REMOVED = 9, 8, 2


def restart(meeting: Meeting, folders: dict[int, str]) -> None:
    invitation = meeting.invitation(WITNESS)
    meeting.kill(*folders)
    for node, folder in folders.items():
        meeting.start(node, folder, invitation if folder == "empty" else None)


def tell(meeting: Meeting) -> None:
    gather(meeting)
    meeting.at(22, "the chair mutes a speaker, bars a camera, and removes somebody who is both")
    meeting.order(cast.HOST, "mute", MUTED)
    meeting.order(cast.HOST, "camera", BARRED, place="barred")
    meeting.order(cast.HOST, "remove", REMOVED)
    meeting.at(26, "the chair is killed; those three and a relay restart from folders that are older than the orders")
    meeting.kill(cast.HOST)
    restart(meeting, dict.fromkeys([MUTED, BARRED, REMOVED, *busiest(meeting, 1)], "old"))
    meeting.at(34, "the three busiest relays restart from empty folders, and a camera from its own")
    restart(meeting, dict.fromkeys(busiest(meeting, 3), "empty") | {1: "own"})
    meeting.at(42, "the two busiest relays and a camera freeze for 3 s")
    freeze(meeting, [*busiest(meeting, 2), 4], 3)
    meeting.at(50, "the busiest relay and a camera freeze for just under a deadline")
    freeze(meeting, [*busiest(meeting, 1), 5], 0.13)
    meeting.at(55, "a region is cut off")
    meeting.isolate("region", [node for node in cast.NODES if cast.region(node) == 1])
    meeting.at(63, "healed")
    meeting.heal("region")
    meeting.at(72, "everybody is killed; all come back, three with empty folders and the three under orders with old")
    losers, everybody = busiest(meeting, 3), list(meeting.running)
    meeting.kill(*everybody)
    for node in everybody:
        if node not in losers:
            meeting.start(node, "old" if node in (MUTED, BARRED, REMOVED) else "own")
    meeting.at(75, "those with empty folders are invited")
    for node in losers:
        meeting.start(node, "empty", meeting.invitation(WITNESS))
    meeting.at(100, "the end")
    meeting.poll()
    meeting.settle()

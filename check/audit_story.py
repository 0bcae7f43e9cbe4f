"""What happens to the meeting, and when. The times are fixed; the victims are the busiest relays, and guardians."""
import itertools

import cast
from meeting import decode_invitation

WITNESS = cast.CROWDED


def gather(meeting):
    meeting.at(0, "35 members join: 8 cameras, 3 speakers, 4 phones")
    meeting.start(cast.HOST, "new", command="host")
    invitation = meeting.invitation(cast.HOST)
    for node in [*cast.NODES[1:cast.NEWCOMER], *cast.PHONES]:
        meeting.start(node, "new", invitation)
    meeting.at(6, "one client stops reading")
    meeting.stall(True)
    meeting.at(13, "a stranger floods everybody")
    meeting.flood(True)
    meeting.at(20, "both stop; state folders are backed up")
    meeting.flood(False)
    meeting.stall(False)
    meeting.back_up()


def lose_the_founders(meeting):
    meeting.at(22, "the host and everybody in its invitation are killed")
    meeting.survey()
    doors = set(decode_invitation(meeting.invitation(cast.HOST))[1]) - {cast.HOST}
    meeting.kill(cast.HOST, *doors)
    meeting.at(27, "all but the host restart from their own folders")
    for node in doors:
        meeting.start(node, "own")
    meeting.at(32, "a newcomer joins by a fresh invitation")
    meeting.start(cast.NEWCOMER, "new", meeting.invitation(WITNESS))


def restart_under_flood(meeting):
    meeting.at(36, "the flood resumes; the three busiest relays are killed")
    meeting.flood(True)
    relays = meeting.busiest(3)
    meeting.kill(*relays)
    meeting.at(41, "they restart from an old, an empty and a damaged folder")
    meeting.start(relays[0], "old")
    meeting.start(relays[1], "empty", meeting.invitation(WITNESS))
    meeting.start(relays[2], "damaged", meeting.invitation(WITNESS))
    for seconds, camera, disk in ((46, 1, "own"), (51, 2, "old"), (56, 3, "empty")):
        meeting.at(seconds, f"a camera is killed, and restarts at once from its {disk} folder")
        invitation = meeting.invitation(WITNESS) if disk == "empty" else None
        meeting.kill(camera)
        meeting.start(camera, disk, invitation)
    meeting.at(61, "the flood stops")
    meeting.flood(False)


def pause(meeting):
    meeting.at(62, "the two busiest relays and a camera freeze for 4.5 s")
    meeting.pause([*meeting.busiest(2), 4], 4.5)
    meeting.at(71, "the busiest relay and a camera freeze for just under a deadline")
    meeting.pause([*meeting.busiest(1), 5], 0.13)


def cut(meeting):
    meeting.at(76, "the busiest relay goes mute, and the next deaf")
    mute, deaf = meeting.busiest(2)
    meeting.cut([([mute], cast.NODES), (cast.NODES, [deaf])], islands=[[mute], [deaf]])
    meeting.at(81, "healed")
    meeting.heal()
    region = [node for node in cast.NODES if cast.region(node) == 2]
    others = [node for node in cast.NODES if node not in region]
    meeting.at(86, "a camera can no longer send straight to one region")
    meeting.cut([([6], region)], islands=[])
    meeting.at(91, "healed")
    meeting.heal()
    meeting.at(96, "that region is cut off for long enough to be forgotten")
    meeting.cut([(region, others), (others, region)], islands=[region])
    meeting.at(126, "healed")
    meeting.heal()


def leave_and_return(meeting):
    meeting.at(132, "the two busiest relays leave politely")
    leavers = meeting.busiest(2)
    for by_signal, node in enumerate(leavers):
        meeting.leave(node, by_signal)
    meeting.at(137, "the two busiest relays are capped at 600 kbit/s")
    capped = meeting.busiest(2)
    for node in capped:
        meeting.set_cap(node, 600)
    meeting.at(153, "the busiest relay's line turns 120 ms slower each way")
    [relay] = meeting.busiest(1)
    meeting.slow(relay, 120)
    meeting.follow_capacity(relay, 7.5)
    meeting.at(161, "and is quick again")
    meeting.slow(relay, 0)
    meeting.at(169, "those who left come back, and the two caps are lifted")
    meeting.roll_call()
    for node in leavers:
        meeting.start(node, "own")
    for node in capped:
        meeting.set_cap(node, cast.cap_kbps(node))


def guardians_of(meeting, *phones):
    """Those of them that run no special client. The busiest relay stands in if there are none, which fails `mixes`."""
    found = meeting.guardians()
    guardians = [node for phone in phones for node in found[phone] if node in (*cast.PLAIN, cast.NEWCOMER)]
    return list(dict.fromkeys(guardians)) or meeting.busiest(1)


def lose_the_guardians(meeting):
    first, second, third, fourth = cast.PHONES
    meeting.at(176, "the guardians of one phone are found, and killed")
    guardians = guardians_of(meeting, first)
    meeting.kill(*guardians)
    meeting.at(183, "they restart from old and empty folders")
    for node, disk in zip(guardians, itertools.cycle(("old", "empty"))):
        meeting.start(node, disk if node in cast.PLAIN else "own", meeting.invitation(WITNESS))
    meeting.at(188, "those of two others are found, and freeze for just under a deadline")
    meeting.pause(guardians_of(meeting, second, third), 0.13)
    # A mix names a frame by the low byte of its number, so what waited in a socket now bears the names of fresh frames.
    meeting.at(195, "the guardians of the second, and the third phone itself, freeze for 256 frames")
    meeting.pause([*guardians_of(meeting, second), third], 256 / 30)
    meeting.at(210, "a phone and a camera are killed, and restart at once from old folders")
    meeting.kill(fourth, 7)
    meeting.start(fourth, "old")
    meeting.start(7, "old")
    meeting.at(215, "guardians are looked for once more")
    meeting.guardians()


def run_short(meeting):
    meeting.at(218, "the busiest relay gets an eighth of a core")
    [relay] = meeting.busiest(1)
    with meeting.starved(relay):
        meeting.at(228, "and has its core back")
        meeting.survey()
    meeting.at(236, "all strong members are capped, which leaves 1.2 times the upload that full rate adds up to")
    strong = [node for node in meeting.running if node not in cast.CAMERAS and cast.cap_kbps(node) > cast.SHORT_KBPS]
    meeting.shortage(dict.fromkeys(strong, cast.SHORT_KBPS), True)
    meeting.at(251, "their caps are lifted")
    meeting.shortage({node: cast.cap_kbps(node) for node in strong}, False)
    meeting.at(264, "the end")
    meeting.roll_call()


def tell(meeting):
    for chapter in (gather, lose_the_founders, restart_under_flood, pause, cut, leave_and_return, lose_the_guardians,
                    run_short):
        chapter(meeting)

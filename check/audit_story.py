"""The audit's first story. The times are fixed; the victims are the busiest relays, and guardians."""
import itertools

import audit_cast as cast
import wire

WITNESS = cast.CROWDED
LEAST_MIXES = 10


def busiest(meeting, count):
    statuses = meeting.poll()
    return sorted(set(cast.PLAIN) & set(statuses), key=lambda node: -statuses[node]["upload_kbps"])[:count]


def freeze(meeting, nodes, seconds):
    meeting.pause(*nodes)
    meeting.wait(seconds)
    meeting.resume(*nodes)


def flood(meeting, on):
    meeting.shared.flags[meeting.shared.FLOOD] = on


def stall(meeting, on):
    meeting.log("stall", on)
    meeting.shared.flags[meeting.shared.STALL] = on


def roll_call(meeting):
    meeting.log("roll-call", {node: status["joined"] and status["members"] for node, status in meeting.poll().items()})


def shortage(meeting, caps, on):
    meeting.log("shortage", on)
    for node, kbps in caps.items():
        meeting.set_cap(node, kbps)


def find_guardians(meeting):
    """For each phone, the members that send it mixes. Takes 2 s, in which frames are all of one length."""
    meeting.shared.flags[meeting.shared.EVEN] = 1
    meeting.wait(0.5)
    before, found = {node: meeting.mixes_to(node) for node in cast.PHONES}, {}
    meeting.wait(1.5)
    meeting.shared.flags[meeting.shared.EVEN] = 0
    for node in cast.PHONES:
        found[node] = [sender for sender, count in enumerate(meeting.mixes_to(node)) if count - before[node][sender] >= LEAST_MIXES]
        meeting.log("guardians", node, found[node])
    return found


def gather(meeting):
    meeting.at(0, "35 members join: 8 cameras, 3 speakers, 4 phones")
    meeting.start(cast.HOST, "new")
    invitation = meeting.invitation(cast.HOST)
    for node in [*cast.NODES[1:cast.NEWCOMER], *cast.PHONES]:
        meeting.start(node, "new", invitation)
    meeting.log("opened")
    meeting.at(6, "one client stops reading")
    stall(meeting, True)
    meeting.at(13, "a stranger floods everybody")
    flood(meeting, True)
    meeting.at(20, "both stop; state folders are backed up")
    flood(meeting, False)
    stall(meeting, False)
    meeting.back_up()


def lose_the_founders(meeting):
    meeting.at(22, "the host and everybody in its invitation are killed")
    meeting.poll()
    doors = {byte - 1 for byte in wire.open_invitation(meeting.invitation(cast.HOST))[1]} - {cast.HOST}
    meeting.kill(cast.HOST, *doors)
    meeting.at(27, "all but the host restart from their own folders")
    for node in doors:
        meeting.start(node, "own")
    meeting.at(32, "a newcomer joins by a fresh invitation")
    meeting.start(cast.NEWCOMER, "new", meeting.invitation(WITNESS))


def restart_under_flood(meeting):
    meeting.at(36, "the flood resumes; the three busiest relays are killed")
    flood(meeting, True)
    relays = busiest(meeting, 3)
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
    flood(meeting, False)


def pause(meeting):
    meeting.at(62, "the two busiest relays and a camera freeze for 4.5 s")
    freeze(meeting, [*busiest(meeting, 2), 4], 4.5)
    meeting.at(71, "the busiest relay and a camera freeze for just under a deadline")
    freeze(meeting, [*busiest(meeting, 1), 5], 0.13)


def cut(meeting):
    meeting.at(76, "the busiest relay goes mute, and the next deaf")
    mute, deaf = busiest(meeting, 2)
    meeting.cut("cut", ([mute], cast.NODES), (cast.NODES, [deaf]))
    meeting.at(81, "healed")
    meeting.heal("cut")
    region = [node for node in cast.NODES if cast.region(node) == 2]
    meeting.at(86, "a camera can no longer send straight to one region")
    meeting.cut("cut", ([6], region))
    meeting.at(91, "healed")
    meeting.heal("cut")
    meeting.at(96, "that region is cut off for long enough to be forgotten")
    meeting.isolate("cut", region)
    meeting.at(126, "healed")
    meeting.heal("cut")


def leave_and_return(meeting):
    meeting.at(132, "the two busiest relays leave politely")
    leavers = {node: meeting.leave(node, by_signal) for by_signal, node in enumerate(busiest(meeting, 2))}
    meeting.at(137, "the two busiest relays are capped at 600 kbit/s")
    capped = busiest(meeting, 2)
    for node in capped:
        meeting.set_cap(node, 600)
    meeting.at(153, "the busiest relay's line turns 120 ms slower each way")
    [relay] = busiest(meeting, 1)
    meeting.slow(relay, 120)
    with meeting.connect(relay) as link:
        for _ in range(30):
            meeting.log("capacity", relay, link.status()["capacity_kbps"])
            meeting.wait(0.25)
    meeting.at(161, "and is quick again")
    meeting.slow(relay, 0)
    meeting.at(169, "those who left come back, and the two caps are lifted")
    roll_call(meeting)
    for node, process in leavers.items():
        meeting.left(node, process)
        meeting.start(node, "own")
    for node in capped:
        meeting.set_cap(node, cast.cap_kbps(node))


def guardians_of(meeting, *phones):
    """Those of them that run no special client. The busiest relay stands in if there are none, which fails `mixes`."""
    found = find_guardians(meeting)
    guardians = [node for phone in phones for node in found[phone] if node in (*cast.PLAIN, cast.NEWCOMER)]
    return list(dict.fromkeys(guardians)) or busiest(meeting, 1)


def lose_the_guardians(meeting):
    first, second, third, fourth = cast.PHONES
    meeting.at(176, "the guardians of one phone are found, and killed")
    guardians = guardians_of(meeting, first)
    meeting.kill(*guardians)
    meeting.at(183, "they restart from old and empty folders")
    for node, disk in zip(guardians, itertools.cycle(("old", "empty"))):
        meeting.start(node, disk if node in cast.PLAIN else "own", meeting.invitation(WITNESS))
    meeting.at(188, "those of two others are found, and freeze for just under a deadline")
    freeze(meeting, guardians_of(meeting, second, third), 0.13)
    # A mix names a frame by the low byte of its number, so what waited in a socket now bears the names of fresh frames.
    meeting.at(195, "the guardians of the second, and the third phone itself, freeze for 256 frames")
    freeze(meeting, [*guardians_of(meeting, second), third], 256 / 30)
    meeting.at(210, "a phone and a camera are killed, and restart at once from old folders")
    meeting.kill(fourth, 7)
    meeting.start(fourth, "old")
    meeting.start(7, "old")
    meeting.at(215, "guardians are looked for once more")
    find_guardians(meeting)


def run_short(meeting):
    meeting.at(218, "the busiest relay gets an eighth of a core")
    [relay] = busiest(meeting, 1)
    meeting.starve(relay, 10, meeting.poll)
    meeting.at(236, "all strong members are capped, which leaves 1.2 times the upload that full rate adds up to")
    strong = [node for node in meeting.running if node not in cast.CAMERAS and cast.cap_kbps(node) > cast.SHORT_KBPS]
    shortage(meeting, dict.fromkeys(strong, cast.SHORT_KBPS), True)
    meeting.at(251, "their caps are lifted")
    shortage(meeting, {node: cast.cap_kbps(node) for node in strong}, False)
    meeting.at(264, "the end")
    roll_call(meeting)


def tell(meeting):
    for chapter in (gather, lose_the_founders, restart_under_flood, pause, cut, leave_and_return, lose_the_guardians,
                    run_short):
        chapter(meeting)
    meeting.settle()

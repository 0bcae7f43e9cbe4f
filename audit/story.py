"""What happens to the meeting, and when. The order and the times are fixed; the victims are the busiest relays."""
import cast
from meeting import decode_invitation

WITNESS = cast.CROWDED


def gather(meeting):
    meeting.at(0, "31 members join: 8 cameras, 3 speakers")
    meeting.start(cast.HOST, "new", command="host")
    invitation = meeting.invitation(cast.HOST)
    for node in cast.NODES[1:cast.NEWCOMER]:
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


def wind_down(meeting):
    meeting.at(132, "the two busiest relays leave politely")
    for by_signal, node in enumerate(meeting.busiest(2)):
        meeting.leave(node, by_signal)
    meeting.at(137, "the two busiest relays are capped at 600 kbit/s")
    for node in meeting.busiest(2):
        meeting.set_cap(node, 600)
    meeting.at(153, "the busiest relay's line turns 120 ms slower each way")
    [relay] = meeting.busiest(1)
    meeting.slow(relay, 120)
    meeting.at(161, "and is quick again")
    meeting.slow(relay, 0)
    meeting.at(169, "the end")
    meeting.survey()


def tell(meeting):
    for chapter in (gather, lose_the_founders, restart_under_flood, pause, cut, wind_down):
        chapter(meeting)

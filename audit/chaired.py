"""The second story: the same cast with thumbnails, a chair's orders and chat, while nodes fail and lose their disks."""
import json
import struct

import api
import cast
import story
from api import SECOND, THUMBNAIL, now
from client import Session

THUMBNAIL_KBPS = 60
MUTED, BARRED, REMOVED = 9, 8, 2
# Their tiles are all small, all the time. Everybody else changes the size of two tiles every 4 s.
STEADY = [node for node in cast.NODES if node % 2 == 0 and node not in (REMOVED, cast.CROWDED)]


class Participant(Session):
    """A `main` client that also sends and takes thumbnails, and chats."""

    def __init__(self, link, node, role, *others):
        super().__init__(link, node, role, *others)
        self.node, self.small, self.since_small_key = node, {}, None
        self.takes_tiles = role == "main"
        if self.takes_tiles:
            self.watch(False, [])
            self.send(api.GET_MEMBERS)
            self.timers[self.say] = now() + self.rng.randrange(3 * SECOND)
            if node not in STEADY:
                self.timers[self.resize] = now()
        if role in ("main", "switcher"):
            self.send(api.FOLLOW_MEETING)
        if self.film in self.timers:
            self.send(api.SET_THUMBNAIL, struct.pack("<I", THUMBNAIL_KBPS))
            self.timers[self.film_small] = now()

    def watch_tiles(self):
        self.log.write("watch", False, [source[:8].hex() for source in self.small])
        self.send(api.WATCH_TILES, b"\0" + b"".join(source + bytes([small]) for source, small in self.small.items()))
        self.send(api.GET_CLOCK)

    def resize(self):
        for source in self.rng.sample(list(self.small), min(2, len(self.small))):
            self.small[source] ^= True
            self.log.write("resize", source[:8].hex())
        self.watch_tiles()
        return 4 * SECOND

    def say(self):
        text = f"{cast.MARKER.decode()} {self.rng.randbytes(12).hex()}"
        self.log.write("said", text)
        self.send(api.ACT, json.dumps({"do": "say", "text": text}).encode())
        return 3 * SECOND

    def film_small(self):
        if self.target_kbps:
            key = self.since_small_key in (None, 45)
            self.since_small_key = 0 if key else self.since_small_key + 1
            size = THUMBNAIL_KBPS * 125 / 15 * (4 if key else self.rng.uniform(0.5, 1.3))
            self.publish(THUMBNAIL, api.frame_info(key, 0, 0 if key else 1), int(size))
        return SECOND // 15

    def handle(self, kind, fields):
        if kind == api.THUMBNAIL_KEY_WANTED:
            self.since_small_key = None
        elif kind == api.CHAT:
            for message in json.loads(fields):
                self.log.write("chat", message["from"][:16], message["text"], message["order"], message["state"])
        elif kind == api.MEMBERS_CHANGED and self.takes_tiles:
            self.send(api.GET_MEMBERS)
        elif kind == api.MEMBERS and self.takes_tiles:
            cameras = {bytes.fromhex(member["id"]) for member in json.loads(fields) if member["camera"]}
            if new := cameras - set(self.small) - {self.link.welcome[2:34]}:
                self.small |= dict.fromkeys(sorted(new), True)
                self.watch_tiles()
        else:
            super().handle(kind, fields)


def order(meeting, action, node, **others):
    with meeting.connect(node) as link:
        who = link.status()["id"]
    with meeting.connect(cast.HOST) as link:
        link.ask(api.ACT, json.dumps({"do": action, "who": who, **others}).encode(), api.DONE)
    meeting.log.write("order", action, node)


def restart(meeting, disks):
    invitation = meeting.invitation(story.WITNESS)
    meeting.kill(*disks)
    for node, disk in disks.items():
        meeting.start(node, disk, invitation if disk == "empty" else None)


def tell(meeting):
    story.gather(meeting)
    meeting.at(22, "the chair mutes a speaker, bars a camera, and removes somebody who is both")
    order(meeting, "mute", MUTED)
    order(meeting, "camera", BARRED, place="barred")
    order(meeting, "remove", REMOVED)
    meeting.at(26, "the chair is killed; those three and a relay restart from folders that are older than the orders")
    meeting.kill(cast.HOST)
    restart(meeting, dict.fromkeys([MUTED, BARRED, REMOVED, *meeting.busiest(1)], "old"))
    meeting.at(34, "the three busiest relays restart from empty folders, and a camera from its own")
    restart(meeting, dict.fromkeys(meeting.busiest(3), "empty") | {1: "own"})
    meeting.at(42, "the two busiest relays and a camera freeze for 3 s")
    meeting.pause([*meeting.busiest(2), 4], 3)
    meeting.at(50, "the busiest relay and a camera freeze for just under a deadline")
    meeting.pause([*meeting.busiest(1), 5], 0.13)
    meeting.at(55, "a region is cut off")
    region = [node for node in cast.NODES if cast.region(node) == 1]
    others = [node for node in cast.NODES if node not in region]
    meeting.cut([(region, others), (others, region)], islands=[region])
    meeting.at(63, "healed")
    meeting.heal()
    meeting.at(72, "everybody is killed; all come back, three with empty folders and the three under orders with old")
    losers, everybody = meeting.busiest(3), list(meeting.running)
    meeting.kill(*everybody)
    for node in everybody:
        if node not in losers:
            meeting.start(node, "old" if node in (MUTED, BARRED, REMOVED) else "own")
    meeting.at(75, "those with empty folders are invited")
    for node in losers:
        meeting.start(node, "empty", meeting.invitation(story.WITNESS))
    meeting.at(100, "the end")
    meeting.survey()

#!/usr/bin/env python3
"""Shows that the checker can fail: a small flawless record must pass, and each forgery of it must be caught."""
import cast
import check_chaired
import check_frames
import check_nodes
import check_timing
from api import MS, SECOND
from network import BIN
from record import Record
from verdicts import new_verdicts

BEGIN, FRAMES, PERIOD = 1000 * SECOND, 6000, 5 * MS


def second(count):
    return BEGIN + count * SECOND


class Specimen:
    """Node 1 films for 30 s and node 10 watches. Node 11 is paused for an instant at 10 s."""

    def __init__(self):
        times = [BEGIN + number * PERIOD for number in range(FRAMES)]
        self.story = [["begin", BEGIN], ["start", BEGIN, 11, "new", 1000], ["start", BEGIN, 1, "new", 1000],
                      ["start", BEGIN, 10, "new", 1000], ["pause", second(10), 11], ["resume", second(10), 11],
                      ["end", second(30)], ["overflows", second(30), 0]]
        self.camera = [["welcome", BEGIN, "a", cast.DEADLINE], ["watch", BEGIN, True, []], ["target", BEGIN, 400]]
        for number, at in enumerate(times):
            self.camera += [["sent", at, 0, f"d{number}", 1], ["published", at, 2, number, f"d{number}"]]
        self.watch = ["watch", BEGIN, True, []]
        self.readings = [["clock", BEGIN, BEGIN]]
        self.frames = [["frame", at + MS, "a", 2, number, f"d{number}", at, at + cast.DEADLINE]
                       for number, at in enumerate(times)]
        self.network = [["offered", BEGIN, 1, [[second(5) // BIN, 125_000]]], ["datagrams", BEGIN, 1, 1232, 0]]
        self.stranger = [["flood", BEGIN, "knock", 100, 100]]
        self.others = {}

    def record(self):
        viewer = [["welcome", BEGIN, "b", cast.DEADLINE], self.watch, *self.readings, *self.frames]
        clients = {(1, "main"): self.camera, (10, "main"): viewer} | self.others
        return Record(self.story, clients, self.network, self.stranger)

    def broken(self):
        verdicts, record = new_verdicts(), self.record()
        for check in (check_frames.check, check_timing.check, check_nodes.check_ends, check_nodes.check_wire):
            check(record, verdicts)
        check_nodes.check_statuses(record, verdicts["status"])
        check_chaired.check_thumbnails(record, verdicts["thumbnails"])
        check_chaired.check_orders(record, verdicts)
        check_chaired.check_chat(record, verdicts)
        broken = {name for name, verdict in verdicts.items() if verdict.breaches}
        return broken if check_timing.kept_up(check_timing.own_lag(record)) else broken | {"invalid"}

    def alter(self, field, value):
        self.frames[100][field] = value

    def delay(self, field, beyond_deadline):
        self.frames[100][field] = self.frames[100][6] + cast.DEADLINE + beyond_deadline

    def report(self, at, upload_kbps=0, members=1, corrupt_frames=0, **others):
        status = {"joined": True, "members": members, "upload_kbps": upload_kbps,
                  "cap_kbps": 1000, "capacity_kbps": 1000, "streams_relayed": 11,
                  "counters": {"corrupt_frames": corrupt_frames, "bad_messages": 0}} | others
        self.story.append(["status", at, 11, status, 0])

    def recap(self, at, kbps):
        """Node 1 sends 1,500 kbit at the fifth second."""
        self.story.append(["cap", at, 1, kbps])
        self.network[0][3][0][1] = 187_500

    def starve(self, upload_kbps):
        self.story += [["starve", second(2), 11, True], ["starve", second(4), 11, False]]
        self.report(second(1), 1000)
        self.report(second(3), upload_kbps)

    def lengthen(self, capacity_kbps):
        self.report(second(1))
        self.story += [["slow", second(2), 11, 120], ["capacity", second(3), 11, capacity_kbps],
                       ["slow", second(4), 11, 0]]

    def run_short(self, cut_at, other_kbps):
        self.story.append(["shortage", second(10), True])
        self.camera.append(["target", cut_at, 300])
        self.others[2, "main"] = [self.watch, *self.readings, ["target", second(10), other_kbps], *self.frames]
        self.story.append(["start", BEGIN, 2, "new", 1000])

    def shrink(self):
        """Every frame becomes a thumbnail's."""
        for row in self.camera[3::2]:
            row[2] = 2
        for row in self.camera[4::2]:
            row[2] = 1 << 32 | 1
        for row in self.frames:
            row[3] = 1 << 32 | 1

    def chat(self, *shown):
        self.camera += [["said", second(1), "hello"], ["chat", second(2), "a", "hello", "1", "sent"]]
        self.frames += [["chat", second(2), *message, "received"] for message in shown]

    def ask_twice(self, *readings):
        """A second watch is sent before the first is answered."""
        self.readings = [["watch", BEGIN + 100, True, []], *(["clock", BEGIN + 200, BEGIN + reading] for reading in readings)]

    def miss(self, first, last):
        self.frames[first:last + 1] = [["missed", BEGIN, "a", self.frames[first][3], first, last]]


FORGERIES = (
    (set(), lambda s: None),
    (set(), lambda s: s.miss(2000, 2399)),
    (set(), lambda s: s.delay(1, 1)),
    (set(), lambda s: s.ask_twice(50, 150)),
    ({"clock"}, lambda s: s.ask_twice(150)),
    ({"clock"}, lambda s: s.ask_twice(50, 50)),
    ({"clock"}, lambda s: s.ask_twice(50, 250)),
    ({"clock"}, lambda s: s.ask_twice(50, 150, 150)),
    ({"exact", "skips-reported"}, lambda s: s.alter(5, "other bytes")),
    ({"exact", "skips-reported"}, lambda s: s.alter(2, "another source")),
    ({"order"}, lambda s: s.frames.insert(100, s.frames[100])),
    ({"order", "skips-reported"}, lambda s: s.frames.insert(100, s.frames.pop(101))),
    ({"play-by"}, lambda s: s.delay(7, 1)),
    ({"play-by", "never-late"}, lambda s: (s.delay(7, 1), s.delay(1, 1))),
    ({"skips-reported"}, lambda s: s.frames.pop(100)),
    ({"only-watched"}, lambda s: s.watch.__setitem__(2, False)),
    ({"on-time"}, lambda s: s.miss(4000, 4110)),
    ({"recovery"}, lambda s: s.miss(2400, 2408)),
    ({"caps"}, lambda s: s.network[0][3].append([second(6) // BIN - 1, 1])),
    (set(), lambda s: s.recap(second(5), 1500)),
    ({"caps"}, lambda s: s.recap(second(5), 1499)),
    ({"caps"}, lambda s: s.recap(second(5) + 2 * BIN, 1500)),
    ({"steady", "still"}, lambda s: s.camera.append(["target", second(29), 370])),
    ({"still"}, lambda s: s.camera.append(["target", second(29), 399])),
    (set(), lambda s: s.lengthen(1000)),
    ({"longer-path"}, lambda s: s.lengthen(999)),
    ({"full-rate"}, lambda s: s.camera.append(["target", second(1), 370])),
    (set(), lambda s: s.run_short(second(11), 280)),
    ({"rate-cut"}, lambda s: s.run_short(second(12), 280)),
    ({"fair"}, lambda s: s.run_short(second(11), 260)),
    (set(), lambda s: s.starve(750)),
    ({"starved"}, lambda s: s.starve(751)),
    ({"mixes"}, lambda s: s.story.append(["guardians", BEGIN, 32, [], []])),
    ({"honest"}, lambda s: s.report(BEGIN, corrupt_frames=1)),
    ({"status"}, lambda s: s.report(BEGIN, cap_kbps=1001)),
    ({"status"}, lambda s: s.report(BEGIN, capacity_kbps=1001)),
    ({"status"}, lambda s: s.report(BEGIN, streams_relayed=12)),
    ({"members"}, lambda s: (s.story.append(["roll-call", BEGIN]), s.report(BEGIN, members=2))),
    ({"target-range"}, lambda s: s.camera.append(["target", second(1), 401])),
    ({"publish-answered"}, lambda s: s.camera.append(["sent", second(1), 0, "unanswered", 1])),
    ({"strangers"}, lambda s: s.stranger.append(["flood", BEGIN, "junk", 100, 1])),
    ({"wire"}, lambda s: s.network.append(["datagrams", BEGIN, 1, 100, 1])),
    ({"no-crash"}, lambda s: s.story.append(["died", BEGIN, 1, -6])),
    ({"leave"}, lambda s: s.story.append(["left", BEGIN, 1, None])),
    (set(), lambda s: s.shrink()),
    ({"exact", "skips-reported"}, lambda s: (s.shrink(), s.frames[100].__setitem__(3, 2))),
    ({"on-time", "thumbnails"}, lambda s: (s.shrink(), s.miss(4000, 4110))),
    (set(), lambda s: s.story.append(["order", second(20), "mute", 1])),
    ({"silenced"}, lambda s: s.story.append(["order", second(20), "camera", 1])),
    ({"shut-out"}, lambda s: s.story.append(["order", second(20), "remove", 10])),
    (set(), lambda s: s.chat(("a", "hello", "1"))),
    ({"chat-exact"}, lambda s: s.chat(("b", "hello", "1"))),
    ({"chat-exact"}, lambda s: s.chat(("a", "hello", "2"))),
    ({"chat-kept"}, lambda s: s.chat()),
    ({"invalid"}, lambda s: s.network.append(["lag", BEGIN, [[1, 998], [11, 2]]])),
)


def run():
    for index, (expected, forge) in enumerate(FORGERIES):
        specimen = Specimen()
        forge(specimen)
        if (found := specimen.broken()) != expected:
            raise SystemExit(f"the checker is wrong: record {index} should break {expected}, but broke {found}")
    print(f"The checker judged all {len(FORGERIES)} made-up records rightly.", flush=True)


if __name__ == "__main__":
    run()

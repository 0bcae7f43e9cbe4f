"""Promises 1 and 2, and the API's rules. These hold however slow the host is."""
import collections

import cast
from api import SECOND, SPEECH, VIDEO, track_of
from record import of_kind, played


class Viewer:
    """Follows one client's rows. Order outlives its connections; gaps and the watch do not."""

    def __init__(self, record, name, numbers, verdicts):
        self.record, self.name, self.numbers, self.verdicts = record, name, numbers, verdicts
        self.newest = {}
        self.on_welcome(0, None, cast.DEADLINE)

    def expect(self, promise, held, at, complaint):
        self.verdicts[promise].expect(held, lambda: f"{self.record.when(at)}, {self.name}: {complaint()}")

    def on_welcome(self, at, _, deadline):
        self.watches, self.last, self.missed = [], {}, collections.defaultdict(list)
        self.unanswered, self.served_since, self.served_count = collections.deque(), None, 0
        self.expect("clock", deadline == cast.DEADLINE, at, lambda: f"told a deadline of {deadline} us")

    def on_watch(self, at, everything, sources):
        self.watches.append((everything, sources))
        self.unanswered.append(at)

    def on_clock(self, at, reading):
        """Answers come in order. The watch that this one follows is now in force, which breaks the watch of every camera that it leaves out."""
        asked = self.unanswered and self.unanswered.popleft() <= reading <= at
        self.expect("clock", asked, at, lambda: f"the clock read {reading}")
        self.served_since, self.served_count = None, 0
        del self.watches[:-1 - len(self.unanswered)]
        self.last = {key: number for key, number in self.last.items() if self.wanted(*key)}

    def expect_answer(self, at):
        """A node that serves frames in time is awake. Had it left an answer out, each later one would be matched with too early a request."""
        if self.unanswered:
            self.served_since = self.served_since or at
            self.served_count += 1
            held = self.served_count < 100 or at < self.served_since + SECOND
            self.expect("clock", held, at, lambda: "frames come, but no reading of the clock")

    def on_resize(self, _, source):
        """Each size of a camera is a watch of its own."""
        self.last = {key: number for key, number in self.last.items() if key[0] != source or track_of(key[1]) == SPEECH}

    def on_missed(self, _, source, stream, first, last):
        self.missed[source, stream].append(range(first, last + 1))

    def wanted(self, source, stream):
        return any(track_of(stream) == SPEECH or everything or source in sources
                   for everything, sources in self.watches)

    def on_frame(self, at, source, stream, number, digest, _, play_by):
        sent, frame = self.record.sent.get(digest), lambda: f"frame {number} of {source}/{stream}"
        genuine = (sent and (sent.source, sent.track) == (source, track_of(stream))
                   and self.numbers.get(digest, (stream, number)) == (stream, number))
        self.expect("exact", genuine, at, lambda: f"{frame()} is not what was sent")
        self.expect("only-watched", self.wanted(source, stream), at, lambda: f"{frame()} was not asked for")
        if not sent:
            return
        over = play_by - sent.at - cast.DEADLINE
        self.expect("play-by", over <= 0, at, lambda: f"{frame()} (node {sent.node}) may be played {over} us late")
        if at > play_by:
            self.on_missed(at, source, stream, number, number)
            return
        self.expect("never-late", at - sent.at <= cast.DEADLINE, at,
                    lambda: f"{frame()} (node {sent.node}) played after {at - sent.at} us")
        self.expect_answer(at)
        self.expect("order", sent.at > self.newest.get((source, sent.track), 0), at,
                    lambda: f"{frame()} is a repeat, or out of order")
        self.newest[source, sent.track] = sent.at
        reported = self.missed.pop((source, stream), [])
        for skipped in range(self.last.get((source, stream), number) + 1, number):
            self.expect("skips-reported", any(skipped in span for span in reported), at,
                        lambda: f"{frame()} (node {sent.node}) follows {skipped}, which was skipped in silence")
        self.last[source, stream] = number


def check_publisher(record, name, rows, verdicts):
    """Answers are matched to frames in order, so a lost or a swapped one also shows under `exact`."""
    waiting, next_number = collections.deque(), {}
    for kind, at, *fields in rows:
        if kind == "welcome":
            waiting.clear()
        elif kind == "sent":
            waiting.append(at)
        elif kind == "refused" and fields[2]:
            waiting.popleft()
        elif kind == "published":
            waiting.popleft()
            stream, number, _ = fields
            verdicts["publish-answered"].expect(number == next_number.get(stream, 0),
                                                lambda: f"{record.when(at)}, {name}: {stream} jumped to {number}")
            next_number[stream] = number + 1
        elif kind == "target":
            verdicts["target-range"].expect(fields[0] == 0 or cast.FLOOR_KBPS <= fields[0] <= cast.CEILING_KBPS,
                                            f"{record.when(at)}, {name}: target {fields[0]}")
    if waiting:
        verdicts["publish-answered"].expect(waiting[0] > record.ended - 2 * SECOND, f"{name}: frames went unanswered")


def check_stalled_client(record, rows, verdict):
    """It keeps its connection, and plays again. `skips-reported` covers the frames in between."""
    woke = of_kind(record.story, "stall")[-1][0]
    verdict.expect(not of_kind(rows, "closed"), "the stalled client was disconnected")
    verdict.expect(any(played(row) and row[3] & 1 == VIDEO and row[1] > woke for row in rows),
                   "the stalled client never played again")
    backlog = [row for row in rows if row[0] == "frame" and row[1] > woke and row[7] < woke]
    missed = sum(last - first + 1 for at, _, _, first, last in of_kind(rows, "missed") if at > woke)
    verdict.expect(backlog and missed, "the stall dropped no frames")


def check(record, verdicts):
    numbers = {digest: (stream, number) for rows in record.clients.values()
               for _, stream, number, digest in of_kind(rows, "published")}
    for (node, role), rows in record.clients.items():
        name = f"node {node} ({role})"
        viewer = Viewer(record, name, numbers, verdicts)
        for kind, *fields in rows:
            if handler := getattr(viewer, f"on_{kind}", None):
                handler(*fields)
        check_publisher(record, name, rows, verdicts)
        if role == "stalled":
            check_stalled_client(record, rows, verdicts["stalled-client"])

"""The record: files of JSON rows, each `[kind, microseconds on the true clock, ...]`. README.md lists the rows."""
import collections
import json

from api import MS, now


class Log:
    def __init__(self, path):
        self.file = open(path, "w")
        self.lags_ms = collections.Counter()

    def write(self, kind, *fields, at=None):
        self.file.write(json.dumps([kind, at or now(), *fields], separators=(",", ":")) + "\n")

    def lag(self, late_by):
        self.lags_ms[-(-late_by // MS)] += 1

    def close(self):
        self.write("lag", list(self.lags_ms.items()))
        self.file.close()


def read_rows(path):
    return json.loads("[" + ",".join(path.read_text().splitlines()) + "]")


def of_kind(rows, kind):
    return [row[1:] for row in rows if row[0] == kind]


Sent = collections.namedtuple("Sent", "node source track at")


class Record:
    def __init__(self, story, clients, network, stranger):
        """`clients` maps (node, role) to rows."""
        self.story, self.clients, self.network, self.stranger = story, clients, network, stranger
        self.began, self.ended = of_kind(story, "begin")[0][0], of_kind(story, "end")[0][0]
        self.sent = {}
        for (node, _), rows in clients.items():
            for row in rows:
                if row[0] == "welcome":
                    source = row[2]
                elif row[0] == "sent":
                    self.sent[row[3]] = Sent(node, source, row[2], row[1])

    @classmethod
    def load(cls, folder):
        clients = {}
        for path in sorted(folder.glob("client-*.jsonl")):
            _, node, role = path.stem.split("-")
            clients[int(node), role] = read_rows(path)
        network = [row for path in folder.glob("network-*.jsonl") for row in read_rows(path)]
        return cls(read_rows(folder / "story.jsonl"), clients, network, read_rows(folder / "stranger.jsonl"))

    def when(self, at):
        return f"{(at - self.began) / 1e6:.2f} s"


def played(row):
    """docs/api.md: a frame that is read after its play_by is missed, not played."""
    return row[0] == "frame" and row[1] <= row[7]

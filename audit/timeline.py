"""Which frames promise 3 covers, worked out from the story alone by the rules in docs/promises.md."""
import collections
import math

import cast
from api import SECOND

FAULTS = ("kill", "leave", "pause", "resume", "cut", "heal")
SETTINGS = ("cap", "slow", "starve")


def within(spans, at):
    return any(begin <= at < end for begin, end in spans)


class Timeline:
    def __init__(self, record):
        self.away, self.cuts, self.graces, self.changes = collections.defaultdict(list), [], [], []
        self.shortages = []
        gone_since = dict.fromkeys(cast.NODES, -math.inf)
        for kind, at, *fields in record.story:
            restart = kind == "start" and fields[1] != "new"
            if kind in FAULTS or restart or kind in SETTINGS:
                self.graces.append((at, at + (5 if kind in SETTINGS else 2) * SECOND))
            if kind in (*FAULTS, *SETTINGS, "start", "end"):
                self.changes.append(at)
            if kind in ("kill", "leave", "pause"):
                gone_since[fields[0]] = at - cast.DEADLINE
            elif kind in ("start", "resume"):
                self.away[fields[0]].append((gone_since.pop(fields[0]), at + (3 if kind == "start" else 2) * SECOND))
            elif kind in ("slow", "starve") and fields[1]:
                gone_since[fields[0]] = at
            elif kind in ("slow", "starve"):
                self.away[fields[0]].append((gone_since.pop(fields[0]), at))
            elif kind == "cut":
                self.cuts.append([fields[0], at - cast.DEADLINE, math.inf])
            elif kind == "heal":
                self.cuts[-1][2] = at + 2 * SECOND
            elif kind == "shortage" and fields[0]:
                self.shortages.append([at, math.inf])
            elif kind == "shortage":
                self.shortages[-1][1] = at
        for node in cast.NODES:
            self.away[node].append((gone_since.get(node, record.ended - cast.DEADLINE), math.inf))

    def unscored(self, source, receiver):
        apart = [(begin, end) for islands, begin, end in self.cuts
                 if any((source in island) != (receiver in island) for island in islands)]
        return self.away[source] + self.away[receiver] + apart

    def after_graces(self):
        """The 2 s after each grace that ends outside every other."""
        return [(end, end + 2 * SECOND) for _, end in self.graces if not within(self.graces, end)]

    def quiet_stretches(self):
        pairs = zip(self.changes, self.changes[1:])
        return [(begin + 10 * SECOND, end) for begin, end in pairs if end - begin >= 11 * SECOND]

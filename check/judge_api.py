"""What docs/api.md promises a client about its watch, its clock, and a stall. These hold on any machine."""

import collections
from typing import Any

from wire import DEADLINE, SPEECH, VIDEO, S, track_of


class Watches:
    """Follows one connection. A client asks for the clock after each watch: the answer shows that it is in force."""

    def __init__(self, judge: Any, node: int) -> None:
        self.judge, self.node = judge, node
        self.watches: list[tuple[bool, list[str]]] = []
        self.unanswered: collections.deque[int] = collections.deque()
        self.served: list[int] = []

    def ask(self, at: int, everything: bool, sources: list[str]) -> None:
        self.watches.append((everything, sources))
        self.unanswered.append(at)

    def answer(self, at: int, reading: int) -> None:
        held = self.unanswered and self.unanswered.popleft() <= reading <= at
        self.judge.expect("clock", held, at, f"node {self.node}: the clock read {reading}")
        self.served.clear()
        del self.watches[: -1 - len(self.unanswered)]

    def want(self, source: str, stream: int) -> bool:
        return any(everything or source in named or track_of(stream) == SPEECH for everything, named in self.watches)

    def serve(self, at: int) -> None:
        """A node that serves frames in time is awake, and so owes its answers."""
        if self.unanswered:
            self.served.append(at)
            held = len(self.served) < 100 or at < self.served[0] + S
            self.judge.expect("clock", held, at, f"node {self.node}: frames come, but no reading of the clock")


def deadlines(judge: Any) -> None:
    for node, rows in judge.record["media"].items():
        for _, at, deadline in (row for row in rows if row[0] == "deadline"):
            judge.expect("clock", deadline == DEADLINE, at, f"node {node} tells of a deadline of {deadline} us")


def stalls(judge: Any) -> None:
    """A client that stops reading keeps its connection, and plays again. `missed-told` covers the frames between."""
    woke = max((row[1] for row in judge.record["story"] if row[0] == "stall"), default=0)
    for (_, mode), rows in judge.record["bystanders"].items():
        if mode != "stalled":
            continue
        frames = [row for row in rows if row[0] == "frame" and row[1] > woke]
        plays = any(row[1] <= row[6] and track_of(row[3]) == VIDEO for row in frames)
        dropped = any(row[6] < woke for row in frames) and any(row[0] == "missed" and row[1] > woke for row in rows)
        stayed = not any(row[0] == "closed" and row[1] < woke + 5 * S for row in rows)
        judge.expect("stalled-client", stayed, woke, "the stalled client was disconnected")
        judge.expect("stalled-client", plays, woke, "the stalled client never played again")
        judge.expect("stalled-client", dropped, woke, "the stall dropped no frames")


ALWAYS = ("only-watched", "clock", "stalled-client")
RULES = (deadlines, stalls)

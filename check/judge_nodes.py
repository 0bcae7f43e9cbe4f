"""What the documents say of nodes' lives, their folders and logs, and strangers. These hold on any machine."""

from typing import Any

LONGEST_DATAGRAM = 1232
MOST_MEMORY = 100 << 20


def starts(judge: Any) -> None:
    line = judge.line
    for run in judge.known_visits(line.end):
        played = any(run.begin < at < run.end for at in judge.played[run.node].values())
        judge.expect("rejoins", played, run.begin, f"node {run.node} never played, with its {run.folder} folder")
    streams = [stream for stream, number in judge.numbers.values() if number == 0]
    judge.expect("identity", len(streams) == len(set(streams)), line.end, "a stream's number was used twice")


def statuses(judge: Any) -> None:
    """A node shows the cap that it was last given, believes in no more, and is gateway to no more than there is."""
    cast, caps = judge.cast, {}
    streams = len(cast["cameras"]) * (2 if cast["thumbnail"] else 1) + len(cast["speakers"])
    for kind, at, *fields in judge.record["story"]:
        if kind in ("start", "cap"):
            caps[fields[0]] = fields[-1]
        elif kind == "status":
            node, status, memory = fields
            cap, capacity, relayed = (status[key] for key in ("cap_kbps", "capacity_kbps", "streams_relayed"))
            shown = f"node {node} was told {caps[node]}, and shows {capacity} of {cap}"
            judge.expect("status", capacity <= cap == caps[node], at, shown)
            judge.expect("status", relayed <= streams, at, f"node {node} is gateway for {relayed} streams")
            judge.expect("memory", memory <= MOST_MEMORY, at, f"node {node} takes {memory >> 20} MB")
        elif kind == "roll-call":
            for node, count in fields[0].items():
                judge.expect("members", count == len(fields[0]), at, f"node {node} counts {count} of {len(fields[0])}")


def wire(judge: Any) -> None:
    wan, end = judge.record["wan"], judge.line.end
    judge.expect("wire", wan["longest"] <= LONGEST_DATAGRAM, end, f"a datagram of {wan['longest']} bytes")
    judge.expect("wire", not wan["readable"], end, f"{wan['readable']} datagrams showed a name or a frame in the clear")
    for kind, (sent, answered) in judge.record["floods"].items():
        held = answered <= (sent if kind == "knock" else 0)
        judge.expect("strangers", held, end, f"{sent} bytes of kind '{kind}' drew {answered} in reply")


def files(judge: Any) -> None:
    for node, (modes, log, secrets) in judge.record["files"].items():
        for path, mode in modes.items():
            judge.expect("permissions", not mode & 0o077, judge.line.end, f"others can reach {path}")
        judge.expect("secrets", not any(key in log for key in secrets), judge.line.end, f"node {node} logged a secret")


ALWAYS = ("rejoins", "status", "memory", "wire", "strangers", "permissions", "secrets")
RULES = (starts, statuses, wire, files)

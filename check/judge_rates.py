"""What docs/rates.md and architecture.md say beyond promise 4. These count only if the machine kept up."""

import statistics
from typing import Any

from wire import MS

ABOUT_A_SECOND = 1500 * MS


def told(judge: Any, kind: str) -> list[Any]:
    return [row[1:] for row in judge.record["story"] if row[0] == kind]


def last_status(judge: Any, node: int, before: int) -> dict[str, int]:
    found = [status for at, other, status, _ in told(judge, "status") if other == node and at < before]
    return found[-1] if found else {}


def rests(judge: Any) -> None:
    """At rest a target does not move. It is the ceiling, but for a shortage, which cuts all at once and alike."""
    if not judge.cast.get("rests"):
        return
    nearly_full, marks = 0.95 * judge.cast["ceiling"], [at for at, _ in told(judge, "shortage")]
    for begin, cameras in judge.resting.items():
        means = {node: round(statistics.fmean(samples)) for node, samples in cameras.items()}
        short = sum(at < begin for at in marks) % 2
        for node, samples in cameras.items():
            low, high = min(samples), max(samples)
            judge.expect("still", low == high, begin, f"camera {node}: from {low} to {high}")
            judge.expect("full-rate", short or means[node] >= nearly_full, begin, f"camera {node}: mean {means[node]}")
        if short:
            judge.expect("fair", min(means.values()) >= 0.9 * max(means.values()), begin, f"mean targets {means}")
    for begin in marks[::2]:
        for node in judge.cast["cameras"]:
            rows = judge.record["media"][node]
            target = [row[2] for row in rows if row[0] == "target" and row[1] <= begin + ABOUT_A_SECOND][-1]
            judge.expect("rate-cut", target < nearly_full, begin, f"camera {node} is still at {target}")


def mixes(judge: Any) -> None:
    for at, phone, guardians in told(judge, "guardians"):
        judge.expect("mixes", guardians, at, f"nobody sends mixes to {phone}")


def starved(judge: Any) -> None:
    starvings = told(judge, "starve")
    for (begin, node, _), (end, *_) in zip(starvings[::2], starvings[1::2]):
        if last_status(judge, node, begin):
            before, after = (last_status(judge, node, at)["upload_kbps"] for at in (begin, end))
            judge.expect("starved", after <= 0.75 * before, end, f"node {node}: {before} kbit/s became {after}")


def longer_path(judge: Any) -> None:
    """What a node believes while its line is slower both ways, against its last status before that."""
    for at, node, kbps in told(judge, "capacity"):
        before = last_status(judge, node, at)["capacity_kbps"]
        judge.expect("longer-path", kbps >= before, at, f"node {node}: {before} kbit/s became {kbps}")


TIMING = ("still", "fair", "rate-cut", "mixes", "starved", "longer-path")
RULES = (rests, mixes, starved, longer_path)

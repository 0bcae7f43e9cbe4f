#!/usr/bin/env python3
"""Simulates drawn crossings and prints a row for each. Exits 0 if enough of them held.

A crossing *held* if, from 5 s after it narrowed, every rate was settled, the cameras' rates added up to 60% of the
crossing's upload, and each side played 98% of the video and 98% of the speech that came from the other.
"""
import argparse
import json
import os
import struct
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[0] = str(Path(__file__).resolve().parent.parent)
from crossings.draw import END_S, NARROWS_S, SETTLED_S, SIDES, draw

SECOND = 1_000_000
NEVER = ("wrong_frames", "misordered_frames", "late_frames", "unreported_misses")


def mean_kbps(targets):
    """Of one camera, once it should have settled."""
    instants = range(SETTLED_S * SECOND, END_S * SECOND, SECOND // 10)
    return sum([t["rate"] for t in targets if t["at"] <= at][-1] for at in instants) / len(instants)


def read_record(folder):
    """Returns the sum of the cameras' rates, and the least share that a side played of the other's video, and speech."""
    sides = [peer["name"].split("-")[0] for peer in json.loads((folder / "meeting.json").read_text())["cast"]["peers"]]
    total_kbps, sent = 0, {side: set() for side in SIDES}
    for number, side in enumerate(sides):
        peer = json.loads((folder / f"peer-{number:05}.json").read_text())
        if peer["sent"]:
            total_kbps += mean_kbps(peer["targets"])
            sent[side] |= {(frame["stream"], frame["number"]) for frame in peer["sent"]
                           if SETTLED_S * SECOND <= frame["at"] < (END_S - 0.2) * SECOND}
    video, speech = [], []
    for side, other in (SIDES, SIDES[::-1]):
        viewers = [number for number, its_side in enumerate(sides) if its_side == side]
        due, played = Counter(stream % 2 for stream, _ in sent[other]), Counter()
        for number in viewers:
            frames = struct.iter_unpack("<qIIQ", (folder / f"peer-{number:05}.played").read_bytes())
            played.update(frame[1] % 2 for frame in frames if frame[1:3] in sent[other])
        for track, shares in enumerate((video, speech)):
            shares.append(played[track] / due[track] / len(viewers))
    return total_kbps, min(video), min(speech)


def play(lab, seed):
    """Returns whether the crossing held, and its row."""
    scenario, upload_kbps = draw(seed)
    with tempfile.TemporaryDirectory(prefix="crossing") as name:
        folder = Path(name)
        (folder / "crossing.toml").write_text(scenario)
        subprocess.run([lab, "sim", folder / "crossing.toml", "--json", folder / "report.json", "--record", folder / "record",
                        "--threads", "1"], capture_output=True)
        report = json.loads((folder / "report.json").read_text())
        total_kbps, video, speech = read_record(folder / "record")
    figures, late = report["figures"], report["windows"][0]["figures"]
    settle_s = END_S - NARROWS_S if figures["settle_s"] is None else figures["settle_s"]
    held = (settle_s <= SETTLED_S - NARROWS_S and total_kbps >= 0.6 * upload_kbps and not any(figures[key] for key in NEVER)
            and min(video, speech, late["on_time"], late["speech_on_time"]) >= 0.98)
    return held, (f"{seed:4} settle_s {settle_s:4.1f}  share {total_kbps / upload_kbps:.3f}  video {video:.4f}  speech {speech:.4f}  "
                  f"fairness {late['fairness']:.2f}  {'held' if held else '    '}  {scenario.splitlines()[0]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", help="the tidemesh-lab program")
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("--count", type=int, default=10)
    parser.add_argument("--held", type=int, default=8, help="how many must hold")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()

    count = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for held, row in pool.map(lambda seed: play(arguments.lab, seed), range(arguments.first, arguments.first + arguments.count)):
            count += held
            print(row, flush=True)
    print(f"{count} of {arguments.count} crossings held")
    return count < arguments.held


if __name__ == "__main__":
    sys.exit(main())

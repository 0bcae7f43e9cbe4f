#!/usr/bin/env python3
"""Compares the processor time of several builds of the node, dealt out among the nodes of one call.

Whole runs differ by more than most changes gain. The deal moves round by one in each run.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

SCENARIO = Path(__file__).with_name("forty-cameras.toml")
SETTLED_S = 15
MEASURED_S = 10

DEALER = """#!/bin/bash
programs=({programs})
exec 9>>{dealt} && flock 9
turn=$((($(wc -l <{dealt}) + {shift}) % ${{#programs[@]}}))
echo "$turn $$" >&9
exec "${{programs[turn]}}" "$@" 9>&-
"""


def seconds_used(pid: int) -> float:
    return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def play(lab: Path, programs: list[Path], shift: int) -> tuple[list[list[float]], float]:
    """The cores that each program's nodes took, and the share of frames on time."""
    with tempfile.TemporaryDirectory() as name:
        dealer, dealt, report = (Path(name, file) for file in ("tidemesh", "dealt", "report.json"))
        listed = shlex.join(str(program.resolve()) for program in programs)
        dealer.write_text(DEALER.format(programs=listed, dealt=shlex.quote(str(dealt)), shift=shift))
        dealer.chmod(0o755)
        command: list[str | Path] = [lab, "run", SCENARIO, "--program", dealer, "--json", report]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL):
            time.sleep(SETTLED_S)
            nodes = [tuple(map(int, line.split())) for line in dealt.read_text().splitlines()]
            before = {pid: seconds_used(pid) for _, pid in nodes}
            time.sleep(MEASURED_S)
            cores: list[list[float]] = [[] for _ in programs]
            for turn, pid in nodes:
                cores[turn].append((seconds_used(pid) - before[pid]) / MEASURED_S)
        return cores, json.loads(report.read_text())["figures"]["on_time"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="a tidemesh-lab")
    parser.add_argument("programs", type=Path, nargs="+", help="builds of tidemesh that speak the same wire")
    parser.add_argument("--runs", type=int, help="default: one for each program")
    options = parser.parse_args()
    for shift in range(options.runs or len(options.programs)):
        cores, on_time = play(options.lab, options.programs, shift)
        means = [statistics.mean(each) for each in cores]
        named = zip(options.programs, means, strict=True)
        cells = (f"{program.name} {mean:.4f} ({mean / means[0]:.3f})" for program, mean in named)
        print(f"{on_time:.2%} on time; cores a node:", ", ".join(cells), flush=True)


if __name__ == "__main__":
    main()

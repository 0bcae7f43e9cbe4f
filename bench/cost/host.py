#!/usr/bin/env python3
"""Measures what 69 guests cost the loop of their host, and its other threads. Several builds are played in turn."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

SCENARIO = Path(__file__).with_name("one-host.toml")
SETTLED_S = 13
MEASURED_S = 9


def seconds_used(lab: int) -> dict[tuple[str, str], float]:
    """By node and thread."""
    nodes = [pid for task in Path(f"/proc/{lab}/task").glob("*/children") for pid in task.read_text().split()]
    return {
        (node, task.name): int((task / "schedstat").read_text().split()[0]) / 1e9
        for node in nodes
        for task in Path(f"/proc/{node}/task").iterdir()
    }


def play(lab: Path, program: Path) -> str:
    with tempfile.NamedTemporaryFile() as report:
        command: list[str | Path] = [lab, "run", SCENARIO, "--program", program.resolve(), "--json", report.name]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
            time.sleep(SETTLED_S)
            before = seconds_used(run.pid)
            time.sleep(MEASURED_S)
            cores = {key: (used - before.get(key, 0)) / MEASURED_S for key, used in seconds_used(run.pid).items()}
        figures = json.loads(Path(report.name).read_text())["figures"]
    host = max(cores, key=cores.__getitem__)[0]
    others = sum(used for (node, thread), used in cores.items() if node == host and thread != host)
    return (
        f"loop {cores[host, host]:.3f}, other threads {others:.3f}, "
        f"on time {figures['on_time']:.4f}, upload per useful byte {figures['upload_per_useful']:.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="such as build/tidemesh-lab")
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    for program in options.programs * options.runs:
        print(f"{program}: {play(options.lab, program)}", flush=True)


if __name__ == "__main__":
    main()

"""Simulates one scenario, which must keep every promise and meet every expectation.

One that unmet.txt owns up to is reported as skipped, never as passed, while it falls short. Even then it fails on
a wrong, misordered, late or unreported frame, on a breached cap, or on playing less than unmet.txt allows.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
SKIPPED = 77
ALWAYS_ZERO = ["wrong_frames", "misordered_frames", "late_frames", "unreported_misses", "cap_breaches"]


def least_on_time(scenario):
    """None unless the scenario is listed."""
    rows = [line.split() for line in (HERE / "unmet.txt").read_text().splitlines()]
    return next((float(row[1]) for row in rows if row[:1] == [scenario]), None)


def main(lab, scenario, threads):
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder, "report.json")
        file = HERE.parents[1] / "scenarios" / f"{scenario}.toml"
        status = subprocess.run([lab, "sim", file, "--threads", threads, "--json", report]).returncode
        least = least_on_time(scenario)
        if status != 1 or least is None:
            return status
        figures = json.loads(report.read_text())["figures"]
    return 1 if any(figures[key] for key in ALWAYS_ZERO) or figures["on_time"] < least else SKIPPED


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

"""The scoreboard's scenarios, and one run of one of them in the simulator."""

import argparse
import json
import os
import re
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
OWN_SEED = "own"
# "7001+10" is the seed 7001 with nodes that wake 10 microseconds later, which stands for any harmless change.
SHAKES = ("+10", "-10")
SEED = re.compile(rf"({OWN_SEED}|[0-9]+)([+-][0-9]+)?")
FRAME_FAULTS = ("wrong_frames", "misordered_frames", "late_frames", "unreported_misses")

Figures = dict[str, float | None]


@dataclass(frozen=True)
class Scenario:
    name: str
    seed: str | None = None
    lines: bool = False
    full_size: bool = False
    quick: bool = False
    options: Sequence[str] = ()


@dataclass(frozen=True)
class Run:
    held: bool  # it kept every promise and met every expectation
    figures: Figures
    faults: list[str]  # what is never excused: a breach of promise 1 or 2, or a crash
    breaches: Sequence[str] = ()
    missed: Sequence[str] = ()  # of its expectations


def listed_scenarios() -> list[Scenario]:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("name")
    parser.add_argument("--seed")
    for flag in ("--lines", "--full-size", "--quick"):
        parser.add_argument(flag, action="store_true")
    rows = [line.partition("#")[0].split() for line in (HERE / "scenarios.txt").read_text().splitlines()]
    parsed = [parser.parse_known_args(row) for row in rows if row]
    return [Scenario(**vars(known), options=options) for known, options in parsed]


def read_report(report: dict[str, Any]) -> Run:
    counters = {row["counter"]: row["total"] for row in report["detail"]["counters"]}
    figures = report["figures"] | counters
    # A node that died is listed among the broken promises, under no number.
    faults = [line for line in report["broken_promises"] if not line.startswith(("promise 3", "promise 4"))]
    faults += [f"{name} is {figures[name]}" for name in FRAME_FAULTS if figures[name] != 0]
    return Run(report["exit_code"] == 0, figures, faults, report["broken_promises"], report["missed_expectations"])


def scenario_file(lab: Path, scenario: Scenario, scratch: Path) -> Path:
    folder, _, drawn_from = scenario.name.partition("/")
    if folder != "chaos":
        return HERE.parents[1] / "scenarios" / f"{scenario.name}.toml"
    file = scratch / "drawn.toml"
    draw = [str(lab), "chaos", "--print", "--seed", drawn_from, *(["--lines"] if scenario.lines else [])]
    file.write_bytes(subprocess.check_output(draw))
    return file


def play(lab: Path, scenario: Scenario, seed: str = OWN_SEED, options: Sequence[str] = ()) -> Run:
    plain_seed, shake = SEED.findall(seed)[0]
    chosen_seed = scenario.seed if plain_seed == OWN_SEED else plain_seed
    shake_us = int(shake or 0) + int(os.environ.get("TIDEMESH_SHAKE_US") or 0)
    environment = os.environ | {"TIDEMESH_SHAKE_US": str(shake_us)}
    with tempfile.TemporaryDirectory() as scratch:
        report = Path(scratch, "report.json")
        file = scenario_file(lab, scenario, Path(scratch))
        command = [str(lab), "sim", str(file), "--threads", "1", "--json", str(report), *scenario.options, *options]
        if chosen_seed:
            command += ["--seed", chosen_seed]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, errors="replace")
        if done.returncode not in (0, 1) or not report.exists():
            return Run(False, {}, [f"the lab ended with status {done.returncode}: {done.stderr[-2000:].strip()}"])
        return read_report(json.loads(report.read_text()))

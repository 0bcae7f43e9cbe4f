#!/usr/bin/env python3
"""Plays the scenarios that do not hold yet, and compares their figures with a table: see docs/scoreboard.md.

It exits 1 if a figure is worse by more than its spread, or if any run breaks promise 1 or 2 or crashes.
"""

import argparse
import os
import re
import shlex
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runs import HERE, OWN_SEED, Scenario, listed_scenarios, play
from table import COLUMNS, Table, overall_change, read_table, scenario_change, show, write_table

SEEDS = f"{OWN_SEED},7001,7002"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev scoreboard", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help="a scenario, or a folder such as limits/; default: all but full size")
    add("--quick", action="store_true", help="add ten small ones")
    add("--full-size", action="store_true", help="add those of 600 peers")
    add("--seeds", default=SEEDS, help="default: %(default)s")
    add("--lab", type=Path, default=HERE.parents[1] / "build/tidemesh-lab", help="use this program, and build nothing")
    add("--sim", default="", metavar="OPTIONS", help="more options for the simulator: --sim='--tune repair=0'")
    add("--table", type=Path, default=HERE / "table.csv", help="compare with this table, not the repository's")
    add("--write", action="store_true", help="put the figures of these runs into the table")
    add("--jobs", type=int, default=int(os.environ.get("JOBS") or len(os.sched_getaffinity(0))), help="runs at once")
    options = parser.parse_args()
    options.seeds = options.seeds.split(",")
    if not all(re.fullmatch(f"{OWN_SEED}|[0-9]+", seed) for seed in options.seeds):
        parser.error(f"--seeds takes numbers, or {OWN_SEED}, with commas between them")
    if options.jobs < 1:
        parser.error("--jobs must be at least 1")
    if not os.access(options.lab, os.X_OK):
        parser.error(f"{options.lab} is not a program")
    options.lab = options.lab.resolve()
    return options


def choose(options: argparse.Namespace) -> list[Scenario]:
    """Any file in scenarios/ may be named, to compare two programs through a table of one's own."""
    listed = listed_scenarios()
    if not (options.names or options.quick or options.full_size):
        return [each for each in listed if not each.full_size]
    chosen = [each for each in listed if (options.quick and each.quick) or (options.full_size and each.full_size)]
    for name in options.names:
        found = [each for each in listed if each.name == name or each.name.startswith(name.rstrip("/") + "/")]
        if not found and not (HERE.parents[1] / "scenarios" / f"{name}.toml").is_file():
            sys.exit(f"There is no scenario {name}: see tests/scoreboard/scenarios.txt.")
        chosen += [each for each in found or [Scenario(name)] if each not in chosen]
    return chosen


def print_row(title: str, held: str, cells: list[str]) -> None:
    print(f"{title:32}{held:>5}", *(f"{cell:>13}" for cell in cells), flush=True)


def print_medians(title: str, table: Table, keys: list[tuple[str, str]]) -> None:
    runs = [table[key] for key in keys]
    values = [[value for run in runs if (value := run.figures.get(column.name)) is not None] for column in COLUMNS]
    held = f"{sum(run.held for run in runs)}/{len(runs)}"
    print_row(title, held, [show(statistics.median(each)) if each else "-" for each in values])


def report_scenario(name: str, old: Table, new: Table) -> list[str]:
    """Prints its medians over the table's, and returns what is wrong with it."""
    keys = [key for key in new if key[0] == name]
    print_medians(name, new, keys)
    if known := [key for key in keys if key in old]:
        print_medians("    the table", old, known)
    changes = [scenario_change(column, old, new, name) for column in COLUMNS]
    if any(change and change.verdict for change in changes):
        print_row("", "", [change.verdict if change else "" for change in changes])
    return [
        f"{name}: {change.column.name} moved by {show(change.amount)}, and its spread is {show(change.spread)}"
        for change in changes
        if change and change.verdict == "WORSE"
    ]


def report_overall(old: Table, new: Table) -> list[str]:
    changes = [overall_change(column, old, new) for column in COLUMNS]
    if any(changes):
        print_row("the mean change of all runs", "", [f"{change.amount:+.2%}" if change else "-" for change in changes])
        print_row("    its spread", "", [f"{change.spread:.2%}" if change else "-" for change in changes])
    return [
        f"all runs: {change.column.name} moved by {change.amount:+.2%}, and its spread is {change.spread:.2%}"
        for change in changes
        if change and change.verdict == "WORSE"
    ]


def main() -> int:
    options = parse_options()
    scenarios = choose(options)
    old = read_table(options.table) if options.table.exists() else {}
    new: Table = {}
    worse = []
    print_row("medians of the seeds", "held", [column.name for column in COLUMNS])
    pool = ThreadPoolExecutor(options.jobs)
    try:
        runs = {
            (each.name, seed): pool.submit(play, options.lab, each, seed, shlex.split(options.sim))
            for each in scenarios
            for seed in options.seeds
        }
        for each in scenarios:
            new |= {key: run.result() for key, run in runs.items() if key[0] == each.name}
            worse += report_scenario(each.name, old, new)
    finally:
        pool.shutdown(cancel_futures=True)
    worse += report_overall(old, new)

    faults = [f"{name}, seed {seed}: {fault}" for (name, seed), run in new.items() for fault in run.faults]
    unknown = [f"{name}, seed {seed}" for name, seed in new if (name, seed) not in old and not options.write]
    for heading, lines in (("WORSE", worse), ("NOT IN THE TABLE", unknown), ("BROKEN", faults)):
        for line in lines:
            print(f"{heading}  {line}")
    if options.write:
        write_table(options.table, old | {key: run for key, run in new.items() if not run.faults})
        print(f"Wrote {options.table}, without any run that is BROKEN." if faults else f"Wrote {options.table}.")
        return 1 if faults else 0
    return 1 if worse or unknown or faults else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Plays the scenarios that do not hold yet, and compares their figures with a table: see tests/scoreboard/README.md.

It exits 1 if a figure is worse by more than its spread, or if any run breaks promise 1 or 2 or crashes.
"""

import argparse
import datetime
import os
import shlex
import statistics
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from runs import HERE, OWN_SEED, SEED, SHAKES, Run, Scenario, listed_scenarios, play
from table import COLUMNS, Key, Table, lowered, overall_change, read_table, scenario_change, show, write_table

SEEDS = f"{OWN_SEED},7001,7002"
TABLE = HERE / "table.csv"
CAUSES = HERE.parents[1] / "journal/lowered-figures.md"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev scoreboard", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help="a scenario, or a folder such as limits/; default: all but full size")
    add("--quick", action="store_true", help="add a few small ones")
    add("--full-size", action="store_true", help="add the largest")
    add("--seeds", default=SEEDS, help="default: %(default)s")
    add("--shaken", action="store_true", help="play each seed with two more timings, as --write does for our table")
    add("--lab", type=Path, default=HERE.parents[1] / "build/tidemesh-lab", help="use this program, and build nothing")
    add("--sim", default="", metavar="OPTIONS", help="more options for the simulator: --sim='--tune repair=0'")
    add("--table", type=Path, default=TABLE, help="compare with this table, not the repository's")
    add("--write", action="store_true", help="put the figures of these runs into the table")
    add("--cause", default="", help="why they moved; the repository's table is not written without one")
    add("--jobs", type=int, default=int(os.environ.get("JOBS") or len(os.sched_getaffinity(0))), help="runs at once")
    options = parser.parse_args()
    options.seeds = options.seeds.split(",")
    if not all(SEED.fullmatch(seed) for seed in options.seeds):
        parser.error(f"--seeds takes numbers, or {OWN_SEED}, with commas between them")
    if options.write and options.table.resolve() == TABLE and not options.cause.strip():
        parser.error(f"--write needs --cause TEXT, which goes into {CAUSES.name} beside each lowered figure")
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


def print_medians(title: str, table: Table, keys: list[Key]) -> None:
    runs = [table[key] for key in keys]
    values = [[value for run in runs if (value := run.figures.get(column.name)) is not None] for column in COLUMNS]
    held = f"{sum(run.held for run in runs)}/{len(runs)}"
    print_row(title, held, [show(statistics.median(each)) if each else "-" for each in values])


def print_scenario(name: str, old: Table, new: Table) -> None:
    keys = [key for key in new if key[0] == name]
    print_medians(name, new, keys)
    if known := [key for key in keys if key in old]:
        print_medians("    the table", old, known)
    changes = [scenario_change(column, old, new, name) for column in COLUMNS]
    if any(change and change.verdict for change in changes):
        print_row("", "", [change.verdict if change else "" for change in changes])


def regressions(name: str, old: Table, new: Table) -> list[str]:
    changes = [scenario_change(column, old, new, name) for column in COLUMNS]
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


def play_and_report(options: argparse.Namespace, old: Table) -> tuple[Table, list[str]]:
    """A scenario that looks worse is played on the table's other timings too, and is judged on all of them."""
    pool = ThreadPoolExecutor(options.jobs)
    runs: dict[Key, Future[Run]] = {}
    shaken = [seed + shake for seed in options.seeds if seed.isalnum() for shake in SHAKES]

    def start(scenario: Scenario, seeds: list[str]) -> None:
        for seed in seeds:
            if (scenario.name, seed) not in runs:
                runs[scenario.name, seed] = pool.submit(play, options.lab, scenario, seed, shlex.split(options.sim))

    def results(scenario: Scenario) -> Table:
        return {key: run.result() for key, run in runs.items() if key[0] == scenario.name}

    scenarios = choose(options)
    worse, doubtful = [], []
    try:
        for each in scenarios:
            for_table = options.write and options.table == TABLE and not each.full_size
            start(each, options.seeds + (shaken if options.shaken or for_table else []))
        print_row("medians of the runs", "held", [column.name for column in COLUMNS])
        for each in scenarios:
            if not options.write and regressions(each.name, old, results(each)):
                start(each, [seed for seed in shaken if (each.name, seed) in old])
                doubtful.append(each)
            else:
                print_scenario(each.name, old, results(each))
        for each in doubtful:
            print_scenario(each.name, old, results(each))
            worse += regressions(each.name, old, results(each))
    finally:
        pool.shutdown(cancel_futures=True)
    return {key: run.result() for key, run in runs.items()}, worse


def record_cause(cause: str, falls: list[str]) -> None:
    with CAUSES.open("a") as journal:
        print(f"\n## {datetime.date.today()}: {cause}\n", *(f"- {fall}" for fall in falls), sep="\n", file=journal)


def main() -> int:
    options = parse_options()
    old = read_table(options.table) if options.table.exists() else {}
    new, worse = play_and_report(options, old)
    # Without the other timings, which only the unlucky were given.
    worse += report_overall(old, {key: run for key, run in new.items() if key[1] in options.seeds})

    faults = [f"{name}, seed {seed}: {fault}" for (name, seed), run in new.items() for fault in run.faults]
    unknown = [f"{name}, seed {seed}" for name, seed in new if (name, seed) not in old and not options.write]
    for heading, lines in (("WORSE", worse), ("NOT IN THE TABLE", unknown), ("BROKEN", faults)):
        for line in lines:
            print(f"{heading}  {line}")
    if options.write:
        table = old | {key: run for key, run in new.items() if not run.faults}
        falls = lowered(old, table)
        for line in falls:
            print(f"LOWERED  {line}")
        if falls and options.table.resolve() == TABLE:
            record_cause(options.cause.strip(), falls)
        write_table(options.table, table)
        print(f"Wrote {options.table}, without any run that is BROKEN." if faults else f"Wrote {options.table}.")
        return 1 if faults else 0
    return 1 if worse or unknown or faults else 0


if __name__ == "__main__":
    sys.exit(main())

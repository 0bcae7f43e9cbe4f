#!/usr/bin/python3
"""Plays whole calls in the lab, and makes tables and plots of them. See bench/README.md."""

import argparse
import dataclasses
import re
import sys
from pathlib import Path

import jobs
import play
import results
import scenario
import tables


def chosen_jobs(args):
    suites = [suite for suite in jobs.SUITES if suite != "real"] if "all" in args.suites else args.suites
    chosen = [job for suite in suites for job in jobs.SUITES[suite]() if re.search(args.only, job.name)]
    if args.shrink < 1:
        chosen = [dataclasses.replace(job, scenario=scenario.shrunk(job.scenario, args.shrink)) for job in chosen]
    return jobs.shard([job for job in chosen if job.design != "baseline" or args.baseline_lab], *args.shard)


def list_jobs(args):
    for job in chosen_jobs(args):
        print(f"{job.name:60} {job.cost / 1e6:6.2f} million pair-seconds")


def run_jobs(args):
    args.results.mkdir(parents=True, exist_ok=True)
    chosen = chosen_jobs(args)
    unfinished = 0
    for number, job in enumerate(chosen, 1):
        file = args.results / f"{job.name}.json"
        if args.resume and file.exists():
            continue
        print(f"[{number}/{len(chosen)}] {job.name}: ", end="", flush=True)
        result = play.play(job, args.baseline_lab if job.design == "baseline" else args.lab, args.threads, file)
        unfinished += result["error"] is not None
        print(f"exit {result['exit_code']} after {result['wall_s']:.0f} s", result["error"] or "", flush=True)
    return 1 if unfinished else 0


def report(args):
    import plots  # only this command needs matplotlib

    suites = results.load(args.results)
    if not suites:
        return f"there are no results in {args.results}: use `run` first"
    args.out.mkdir(parents=True, exist_ok=True)
    page = tables.page(suites)
    (args.out / "README.md").write_text(page)
    plots.draw(suites, args.out)
    print(f"{page}\nThis page and its plots are in {args.out}")


def shard_of(text):
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise ValueError(text)
    return index, count


def main():
    choice = argparse.ArgumentParser(add_help=False)
    choice.add_argument("suites", nargs="+", choices=[*jobs.SUITES, "all"], help="`all` leaves out `real`")
    choice.add_argument("--only", default="", metavar="REGEX", help="only the jobs whose names match")
    choice.add_argument("--shard", type=shard_of, default=(0, 1), metavar="I/N", help="this machine's share, from 0")
    choice.add_argument("--shrink", type=float, default=1, metavar="SHARE", help="of the peers and cameras to keep")
    choice.add_argument("--baseline-lab", type=Path, metavar="FILE", help="tidemesh-lab, built at the first version (see journal/baseline.md)")
    folder = argparse.ArgumentParser(add_help=False)
    folder.add_argument("--results", type=Path, default=Path("build/results"), metavar="FOLDER")

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    commands.add_parser("list", parents=[choice], help="name the jobs").set_defaults(action=list_jobs)
    run = commands.add_parser("run", parents=[choice, folder], help="play them, one after another")
    run.add_argument("--lab", type=Path, default=Path("build/tidemesh-lab"), metavar="FILE")
    run.add_argument("--threads", type=int, help="default: one for each core")
    run.add_argument("--resume", action="store_true", help="skip the jobs that have a result")
    run.set_defaults(action=run_jobs)
    write = commands.add_parser("report", parents=[folder], help="make tables and plots")
    write.add_argument("--out", type=Path, default=Path("build/report"), metavar="FOLDER")
    write.set_defaults(action=report)

    args = parser.parse_args()
    return args.action(args)


if __name__ == "__main__":
    sys.exit(main())

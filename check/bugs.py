#!/usr/bin/env python3
"""Plays the cases that once showed a bug on real nodes: see check/cases/README.md. Run it from the root of a checkout.

A bug is gone if its case passes, and the control does too, which leaves the trigger out.
Exit 0: all are gone. 1: one is there. 2: one has no verdict.
"""
import argparse
import gc
import importlib
import os
import re
import resource
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

sys.dont_write_bytecode = True
from basics import PROGRAM, ROOT, NotSetUp  # noqa: E402
from room import HERE, Room, isolate  # noqa: E402

LOGS = ROOT / "build/bugs"
SKIPPED = 77  # for ctest
LONGEST_S = 1500  # srtp-move-deafens waits for up to 15 minutes


class Case(NamedTuple):
    group: str
    name: str
    story: str
    words: list[str]


def listed_cases() -> list[Case]:
    rows = re.findall(r"^\| (\w+) \| `(\S+)` \| \[(\w+)\]\S+ ([^|]*)\|", (HERE / "cases/README.md").read_text(), re.M)
    return [Case(group, name, story, words.split()) for group, name, story, words in rows]


def play(case: Case, control: bool) -> int:
    """In this process. A story returns whether its bug showed, and what it saw."""
    if not isolate():
        print("could not set up: there are no namespaces")
        return SKIPPED
    try:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        story = importlib.import_module(f"cases.{case.story}_test").story
        gc.freeze()
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            os.chmod(folder, 0o755)  # a story may run a node as another user
            os.chdir(folder)
            room = Room(seed=1)
            room.environment["TZ"] = "UTC"
            try:
                showed, seen = story(room, control, *case.words)
            finally:
                room.close()
    except Exception as error:
        traceback.print_exc()
        print(" ".join((str(error) if isinstance(error, NotSetUp) else repr(error)).split()))
        return 2
    print("BUG:" if showed else "right:", seen)
    return 1 if showed else 0


def play_apart(case: Case, part: str) -> tuple[int, str]:
    """The exit code, and the last line."""
    log = LOGS / f"{case.name}.{part}.log"
    with log.open("w") as output:
        command = ["timeout", "-sKILL", str(LONGEST_S), sys.executable, "-u", __file__, "--only", part, case.name]
        code = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
    return code, log.read_text(errors="replace").strip().rpartition("\n")[2]


def judge(case: Case, only: str | None) -> str:
    code, last = play_apart(case, only or "trigger")
    verdict = {0: "gone", 1: "THERE"}.get(code, "DID NOT RUN")
    if code == 0 and not only and (control := play_apart(case, "control"))[0]:
        verdict, last = "BAD CONTROL", control[1]
    print(f"{verdict:12}{case.name:34}{last[:160]}", flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(prog="./dev bugs", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="a group or a case; default: all")
    parser.add_argument("--only", choices=("trigger", "control"), help="play just that half of each case")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="cases at once")
    options, cases = parser.parse_args(), listed_cases()
    if unknown := set(options.names) - {word for case in cases for word in case[:2]}:
        parser.error(f"not in check/cases/README.md: {' '.join(sorted(unknown))}")
    if options.jobs < 1:
        parser.error("--jobs must be at least 1")
    if not PROGRAM.exists():
        parser.error("run this from the root of a built checkout")
    chosen = [case for case in cases if not options.names or {case.group, case.name} & set(options.names)]
    if options.only and len(chosen) == 1:
        return play(chosen[0], options.only == "control")
    LOGS.mkdir(exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        counts = Counter(pool.map(lambda case: judge(case, options.only), chosen))
    unsure = len(chosen) - counts["gone"] - counts["THERE"]
    print(f"{counts['gone']} gone, {counts['THERE']} there, {unsure} with no verdict. The logs are in build/bugs/.")
    return 1 if counts["THERE"] else 2 if unsure else 0


if __name__ == "__main__":
    sys.exit(main())

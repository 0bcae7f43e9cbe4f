#!/usr/bin/env python3
"""Holds a meeting of real nodes, breaks it in many ways, and checks the record against the documents' promises.

Exit 0: all held. 1: something did not. 2: bad flags. 3: nothing broke, but the host was too slow for timing to count.
"""
import argparse
import gc
import os
import pathlib
import shutil
import subprocess
import sys
import time

import chaired
import check_chaired
import check_frames
import check_nodes
import check_timing
import manners
import selftest
import story
from meeting import Meeting
from record import Record, of_kind, played
from verdicts import ALWAYS, CHAIRED, TIMING, new_verdicts, outcome

BUILD = pathlib.Path(__file__).resolve().parent.parent / "build"
SHOWN = 5


def enter_own_network():
    """Starts this program again in namespaces that hold nothing but a loopback device."""
    if os.environ.get("TIDEMESH_AUDIT_PID") != str(os.getpid()):
        os.environ["TIDEMESH_AUDIT_PID"] = str(os.getpid())
        os.environ["PATH"] += ":/usr/sbin"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def play(program, folder, verdicts, is_chaired):
    folder.mkdir(parents=True)
    os.chdir(folder)
    program = shutil.copy(program, folder)  # Restarts must run the same build, whatever is rebuilt meanwhile.
    if not is_chaired:
        manners.check(program, verdicts)
    meeting = Meeting(program, folder, chaired.Participant) if is_chaired else Meeting(program, folder)
    try:
        (chaired if is_chaired else story).tell(meeting)
    except (OSError, KeyError) as error:
        verdicts["no-crash"].expect(False, f"the story stopped short, as a node failed to answer: {error!r}")
    finally:
        meeting.end()
        os.remove(program)


def judge(folder, verdicts, is_chaired):
    gc.disable()  # The record is millions of small lists, none of them garbage.
    record = Record.load(folder)
    check_frames.check(record, verdicts)
    if is_chaired:
        on_time = check_chaired.check(record, verdicts)
    else:
        check_nodes.check(record, verdicts)
        check_nodes.check_files(folder, verdicts)
        on_time = check_timing.check(record, verdicts)
    lag = check_timing.own_lag(record)
    frames = sum(played(row) for rows in record.clients.values() for row in rows)
    datagrams = sum(count for _, count, *_ in of_kind(record.network, "datagrams"))
    print(f"\n{len(record.sent):,} frames sent, {frames:,} played, {datagrams:,} datagrams; {on_time:.3%} on time.")
    print(f"The audit's own lag: {lag}; timing counts up to {check_timing.MOST_LAG_MS} ms and no overflows.\n")
    return check_timing.kept_up(lag)


def report(folder, verdicts, kept_up):
    outcomes = [outcome(name, verdict, kept_up) for name, verdict in verdicts.items()]
    with open(folder / "breaches.txt", "w") as everything:
        for result, (name, verdict) in zip(outcomes, verdicts.items()):
            print(f"{result:9}{name:18}{len(verdict.breaches):>7,} of {verdict.checked:,} checks failed")
            sys.stdout.writelines(f"{'':11}{breach}\n" for breach in verdict.breaches[:SHOWN])
            everything.writelines(f"{name}: {breach}\n" for breach in verdict.breaches)
    passed, skipped = outcomes.count("held"), outcomes.count("invalid")
    failed = len(outcomes) - passed - skipped
    print(f"\nThe record and every breach are in {folder}")
    if not kept_up:
        print("INVALID FOR TIMING: the host did not keep up, so this run is no pass.")
    print(f"{passed} passed, {failed} failed, {skipped} skipped")
    return 1 if failed else 0 if kept_up else 3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=pathlib.Path, default=BUILD / "tidemesh")
    parser.add_argument("--recheck", type=pathlib.Path, metavar="FOLDER",
                        help="judge an earlier run's record again; the single-node checks are left out")
    # It also checks orders and chat; that gain was not measured. Off, because it is a run of its own. Use it after a
    # change to src/meeting. See journal/promises-check.md.
    parser.add_argument("--chaired", action="store_true", help="the second story: thumbnails, orders and chat")
    options = parser.parse_args()
    folder, verdicts = (options.recheck or BUILD / "audit" / time.strftime("%Y%m%d-%H%M%S")).resolve(), new_verdicts()
    if options.recheck:
        for name in ("bad-requests", "messages", "disk", "page"):
            del verdicts[name]
    else:
        enter_own_network()
        selftest.run()
        play(options.program.resolve(), folder, verdicts, options.chaired)
    kept_up = judge(folder, verdicts, options.chaired)
    names = CHAIRED if options.chaired else ALWAYS + TIMING
    return report(folder, {name: verdicts[name] for name in names if name in verdicts}, kept_up)


if __name__ == "__main__":
    sys.exit(main())

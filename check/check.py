#!/usr/bin/env python3
"""Holds a meeting of 30 or 36 real nodes, breaks it as a seed or a story says, and holds the record against the promises of LIST.md.

Run it from the root of a checkout. Exit 0: nothing broke. 1: a promise did, or a story
gave no evidence of one that it is for. 2: it could not set itself up.
3: nothing broke, but the machine was too slow for timing to count.
"""
import argparse
import gc
import json
import os
import pickle
import shutil
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import audit_cast
import audit_story
import chaired_story
import judge
import listing
import selftest
import story
from meeting import Meeting

HERE = Path(__file__).resolve().parent
CORES = 6
STORIES = {"audit": (audit_cast.plain, audit_story.tell), "chaired": (audit_cast.chaired, chaired_story.tell)}


def play(options, folder):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    shutil.copy(options.program, folder / "tidemesh")  # Restarts run the same build, whatever is rebuilt meanwhile.
    os.chdir(folder)
    subprocess.run(["g++", "-std=c++20", "-O2", HERE / "wan.cpp", "-o", "wan"], check=True)
    if options.power_cuts:
        subprocess.run(["g++", "-std=c++20", "-O2", "-shared", "-fPIC", HERE / "machine.cpp", "-o", "machine"], check=True)
    cast, tell = STORIES.get(options.story) or (lambda: story.draw_cast(options.seed), lambda meeting: story.Story(meeting).tell(options.episodes))
    meeting = Meeting(cast(), options.power_cuts)
    try:
        tell(meeting)
    except (OSError, KeyError) as error:
        meeting.log("stopped", f"a node did not answer: {error!r}")
    finally:
        record = meeting.end()
        os.remove("tidemesh")
    Path("record.pickle").write_bytes(pickle.dumps(record))
    Path("story.jsonl").write_text("".join(json.dumps(row) + "\n" for row in record["story"]))
    return record


def report(record, folder, only):
    found = judge.Judge(record)
    print()
    for name, verdict in found.verdicts.items():
        if verdict.breaches and name in only:
            print(f"{name}: {len(verdict.breaches):,} of {verdict.checked:,} checks failed" + ", but timing does not count" * (found.outcome(name) != "BROKEN"))
            print(*(f"    {breach}" for breach in verdict.breaches[:4]), sep="\n")
    (folder / "breaches.txt").write_text("".join(f"{name}: {breach}\n" for name, verdict in found.verdicts.items() for breach in verdict.breaches))
    results = {f"story:{name}": found.outcome(name) for name in only}
    (folder / "results.json").write_text(json.dumps(results))
    print()
    listing.show(results, everything=len(only) == len(found.verdicts))
    broken = [name for name in only if found.outcome(name) == "BROKEN"]
    print(f"\n{len(found.sent):,} frames sent, {sum(map(len, found.played.values())):,} played; {1 - found.total[0] / max(1, found.total[1]):.3%} of "
          f"{found.total[1]:,} covered frames on time; {len(found.confirmed)} messages confirmed; {len(found.line.orders)} orders.")
    print(f"The harness's own lag: {found.lag}{'' if found.kept_up else ': TOO SLOW FOR TIMING'}. The record is in {os.path.relpath(folder, START)}")
    print(f"seed {record['cast']['seed']}:", ", ".join(f"{name} {len(found.verdicts[name].breaches)} of {found.verdicts[name].checked}" for name in broken) or "nothing broke")
    if broken:
        return 1
    needed = only if len(only) < len(found.verdicts) else record["cast"].get("must_show", ())
    if idle := [name for name in needed if found.outcome(name) == "no evidence" and (needed is only or found.kept_up or name in judge.ALWAYS)]:
        print("no evidence for:", *idle)
        return 2 if needed is only else 1
    return 0 if found.kept_up or not set(only) & set(judge.TIMING) else 3


def main():
    words = lambda text: [word for word in text.split(",") if word]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--audit", dest="story", action="store_const", const="audit", help="play the audit's story, and no seed")
    parser.add_argument("--chaired", dest="story", action="store_const", const="chaired", help="its second story: thumbnails, orders and chat")
    parser.add_argument("--episodes", type=words, help=f"play these instead of the seed's own: {', '.join(story.EPISODES)}")
    parser.add_argument("--judges", type=words, default=judge.ALWAYS + judge.TIMING, help="count only these; exit 2 if one has no evidence")
    # It shows whether what was confirmed had reached the disk; that gain has no figure. Off, so that a plain seed is the
    # check as it was first written. Use it after a change to how a node saves. See journal/promises-check.md.
    parser.add_argument("--power-cuts", action="store_true", help="every kill also loses what the node had not synced")
    parser.add_argument("--program", type=Path, default=Path("build/tidemesh"))
    parser.add_argument("--out", type=Path, help="the record's folder, which is emptied first (default: build/promises/seed-N)")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="judge an earlier record again")
    parser.add_argument("--self-test", action="store_true", help="only show that each judge can fail")
    options = parser.parse_args()
    if unknown := set(options.episodes or ()) - set(story.EPISODES) | set(options.judges) - set(judge.ALWAYS + judge.TIMING):
        parser.error(f"unknown: {', '.join(unknown)}")
    if options.self_test:
        return selftest.run()
    gc.disable()
    if options.recheck:
        return report(pickle.loads((options.recheck / "record.pickle").read_bytes()), options.recheck, options.judges)
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if not options.program.exists() or not all(map(shutil.which, ("g++", "ip", "nft", "unshare"))):
        parser.error(f"it needs {options.program}, g++, iproute2, nftables and util-linux")
    if os.getpid() != 1 or not os.environ.get("PROMISES_INSIDE"):  # Its own network and processes: nothing gets out, or is left running.
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
        unshare = ["unshare", *["--map-root-user"] * bool(os.getuid()), "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if subprocess.run([*unshare, "true"]).returncode:
            return 2
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {"PROMISES_INSIDE": "1"})
    folder = (options.out or Path("build/promises", options.story or f"seed-{options.seed}")).resolve()
    if folder.exists() and any(folder.iterdir()) and not (folder / "wan").exists():
        parser.error(f"{folder} holds something else than a record")
    if options.episodes is None:
        options.episodes = story.draw_episodes(options.seed)
    return report(play(options, folder), folder, options.judges)


START = os.getcwd()
if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        import traceback
        traceback.print_exc()
        sys.exit(2)

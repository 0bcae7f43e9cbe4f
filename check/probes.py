#!/usr/bin/env python3
"""Small meetings of real nodes, one for each promise that no large run looks at. None of them times a recovery.

Usage: probes.py [--results FILE] [--seed N] [NAME...]     from the root of a checkout. Exit 0: held. 1: broken. 2: it could not set itself up.
"""
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
import probes_meeting  # noqa: F401 (each of these adds its probes)
import probes_disks  # noqa: F401
import probes_leaving  # noqa: F401
import probes_clocks  # noqa: F401
import probes_paths  # noqa: F401
import probes_lines  # noqa: F401
import probes_widths  # noqa: F401
import probes_manners  # noqa: F401
import probes_knocks  # noqa: F401
import probes_files  # noqa: F401
import probes_votes  # noqa: F401
import probes_verdicts  # noqa: F401
import probes_keepers  # noqa: F401
import probes_captions  # noqa: F401
import probes_bridges  # noqa: F401
import probes_history  # noqa: F401
import probes_visits  # noqa: F401
import probes_calls  # noqa: F401
import probes_doors  # noqa: F401
import probes_browsers  # noqa: F401
import probes_rooms  # noqa: F401
import probes_far  # noqa: F401
import probes_feeds  # noqa: F401
import probes_outputs  # noqa: F401
import probes_speech  # noqa: F401
from room import PROBES, PROGRAM, Broken, Room, isolate


def run(name, seed):
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        room = Room(seed)
        try:
            PROBES[name](room)
            return "held", ""
        except Broken as complaint:
            subprocess.run(["tar", "-czf", PROGRAM.with_name(f"broken-{name}-{seed}.tgz"), "--exclude=*.disk", "--exclude=*.profile", "."], stderr=subprocess.DEVNULL)
            return "BROKEN", complaint
        except Exception as error:
            ended = {node: process.returncode for node, process in room.nodes.items() if process.poll() is not None}
            return ("BROKEN", f"ended by itself: {ended}") if any(code < 0 for code in ended.values()) else ("no evidence", repr(error))
        finally:
            room.close()


def main(names):
    results = Path(names[1]).resolve() if names[:1] == ["--results"] else None
    names = names[2:] if results else names
    seed, names = (int(names[1]), names[2:]) if names[:1] == ["--seed"] else (1, names)
    if not set(names) <= set(PROBES) or not PROGRAM.exists():
        print(__doc__, "Names:", *PROBES)
        return 2
    if not isolate():
        return 2
    outcomes = {}
    for name in names or PROBES:
        outcomes[f"probe:{name}"], why = run(name, seed)
        print(f"{name}: {outcomes[f'probe:{name}']}" + f": {why}" * bool(why), flush=True)
    if results:
        results.write_text(json.dumps(outcomes))
    return 1 if "BROKEN" in outcomes.values() else 2 if "no evidence" in outcomes.values() else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))

"""Runs a command that shows a known bug: expect_failure.py always|sometimes SYMPTOM COMMAND...

The bug is there if the command exits 1 and prints something that matches SYMPTOM. That is reported as skipped, and
./dev lists it as a known bug. Any other failure fails the test. So does a pass, unless the bug shows only sometimes.
"""

import re
import subprocess
import sys

SKIPPED = 77


def main(how_often, symptom, *command):
    if how_often not in ("always", "sometimes"):
        sys.exit(__doc__)
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    print(done.stdout, end="")
    if done.returncode == 1 and re.search(symptom, done.stdout):
        print("KNOWN BUG: it is still there.")
        return SKIPPED
    if done.returncode == SKIPPED:
        print("This machine cannot run it.")
        return SKIPPED
    if done.returncode != 0:
        print(f"It failed in another way than the known one: exit {done.returncode}, where 1 and '{symptom}' were due.")
        return 1
    if how_often == "sometimes":
        print("KNOWN BUG: it did not show this time.")
        return SKIPPED
    print("It passes now. Make it an ordinary test, and take it out of tests/known and docs/known-issues.md.")
    return 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

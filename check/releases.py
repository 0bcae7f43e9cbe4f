"""The programs of earlier releases, for the cases of upgrades."""
import fcntl
import os
import subprocess
from pathlib import Path

from basics import ROOT

COMMITS = {"0.1.0": "b8965d0", "0.2.0": "5079439", "561f9996": "561f9996", "374181e1": "374181e1"}
FOLDER = ROOT / os.environ.get("TIDEMESH_RELEASES", "build/releases")
STEPS = ('git archive "$1" | tar -x -C "$2" && cmake -S "$2" -B "$2/build" -G Ninja -DTIDEMESH_TESTS=OFF'
         ' && cmake --build "$2/build" --target tidemesh')


def release(version: str) -> Path:
    """It is built from git's history when it is first needed."""
    folder = FOLDER / version
    if not (program := folder / "build/tidemesh").exists():
        folder.mkdir(parents=True, exist_ok=True)
        with (folder / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not program.exists():
                subprocess.run(["sh", "-c", STEPS, "-", COMMITS[version], folder], cwd=ROOT, check=True)
    return program

"""What a node makes of its folder after a crash. Exits 1 while the bug of that story shows."""

import contextlib
import filecmp
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

PROGRAM = Path(os.environ["TIDEMESH_BUILD"]) / "tidemesh"
Outcome = subprocess.CompletedProcess[str]


def run(state: Path, *words: str) -> Outcome:
    command = [str(PROGRAM), *words, "--state", str(state)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def wait_for(text: str, state: Path, *words: str) -> None:
    deadline = time.monotonic() + 60
    while text not in run(state, *words).stdout:
        assert time.monotonic() < deadline, f"{text} never showed"
        time.sleep(0.1)


@contextlib.contextmanager
def hosting(state: Path) -> Iterator[None]:
    """It ends in a crash."""
    flags = ["--name", "Amara", "--listen", "127.0.0.1:0", "--no-port-mapping", "--state", str(state)]
    node = subprocess.Popen([PROGRAM, "host", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        wait_for("Amara", state, "attendance")
        yield
    finally:
        node.kill()
        node.wait()


def say(state: Path) -> None:
    """The command would wait for a receipt, which a lone node never gets."""
    with subprocess.Popen([PROGRAM, "chat", "Flooded", "--state", state], stderr=subprocess.DEVNULL) as command:
        wait_for("Flooded", state, "chat", "--saved")
        command.kill()


def wait_until_saved(state: Path) -> None:
    """An order is answered only once the log is on the disk."""
    run(state, "chair", "title", "Daily").check_returncode()


def restored_in_place(state: Path) -> Outcome:
    """As `rsync -rc` does, it writes only the files that differ, and keeps no times."""
    with hosting(state):
        wait_until_saved(state)
        backup = shutil.copytree(state / "store", state.parent / "backup", ignore=shutil.ignore_patterns("*.new"))
        say(state)
    for file in backup.iterdir():
        if file.is_file() and not filecmp.cmp(file, state / "store" / file.name, shallow=False):
            shutil.copyfile(file, state / "store" / file.name)
    with hosting(state):
        return run(state, "chat")


def linked(state: Path) -> Outcome:
    """As `cp -al` does."""
    with hosting(state):
        say(state)
    time.sleep(0.5)  # or it would pass for part of the last write
    for history in (state / "store").glob("*.history"):
        os.link(history, state.parent / history.name)
    with hosting(state):
        return run(state, "chat")


def main() -> None:
    story = {"restored": restored_in_place, "linked": linked}[sys.argv[1]]
    with tempfile.TemporaryDirectory() as folder:
        chat = story(Path(folder) / "node")
    if chat.returncode == 0 and "Flooded" not in chat.stdout:
        sys.exit("the chat lacks a message, and exits 0")
    if chat.returncode == 3 and story is linked:
        sys.exit("the original passes for a copy")


if __name__ == "__main__":
    main()

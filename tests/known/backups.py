"""A backup that passes for the whole record. Exits 1 while the bug shows."""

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
    flags = ["--name", "Amara", "--listen", "127.0.0.1:0", "--no-port-mapping", "--state", str(state)]
    node = subprocess.Popen([PROGRAM, "host", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        wait_for("Amara", state, "attendance")
        yield
        run(state, "leave").check_returncode()
        node.wait(60)
    finally:
        node.kill()
        node.wait()


def say(state: Path) -> None:
    """The command would wait for a receipt, which a lone node never gets."""
    with subprocess.Popen([PROGRAM, "chat", "Flooded", "--state", state], stderr=subprocess.DEVNULL) as command:
        wait_for("Flooded", state, "chat", "--saved")
        command.kill()


def restored_in_place(state: Path) -> Outcome:
    """As `rsync -rc` does, it writes only the files that differ, and keeps no times."""
    with hosting(state):
        pass
    backup = shutil.copytree(state / "store", state.parent / "backup")
    with hosting(state):
        say(state)
    for file in backup.iterdir():
        if file.is_file() and not filecmp.cmp(file, state / "store" / file.name, shallow=False):
            shutil.copyfile(file, state / "store" / file.name)
    with hosting(state):
        return run(state, "chat")


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        chat = restored_in_place(Path(folder) / "node")
    if chat.returncode == 0 and "Flooded" not in chat.stdout:
        sys.exit("the chat lacks a message, and exits 0")


if __name__ == "__main__":
    main()

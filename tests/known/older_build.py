"""A build of 561f9996 is given the link in a newer folder. Exits 1 while it miscounts, and 77 if it is not built."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

NEWER = Path(os.environ["TIDEMESH_BUILD"]) / "tidemesh"
OLDER = Path(os.environ.get("TIDEMESH_RELEASES", "build/releases")) / "561f9996/build/tidemesh"


def run(state: Path, *words: str, program: Path = NEWER) -> str:
    command = [str(program), *words, "--state", str(state)]
    return subprocess.run(command, capture_output=True, text=True, timeout=90, check=False).stdout


def wait_for(text: str, state: Path, *words: str, program: Path = NEWER) -> str:
    deadline = time.monotonic() + 60
    while text not in (output := run(state, *words, program=program)):
        assert time.monotonic() < deadline, f"{text} never showed"
        time.sleep(0.1)
    return output


@contextlib.contextmanager
def running(state: Path, *words: str, program: Path = NEWER) -> Iterator[None]:
    flags = ["--listen", "127.0.0.1:0", "--no-port-mapping", "--no-page", "--state", str(state)]
    node = subprocess.Popen([program, *words, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        wait_for("admitted", state, "chair", "show", "--json", program=program)
        yield
        run(state, "leave", program=program)
    finally:
        node.kill()
        node.wait()


def counts_by_older(ada: Path, bo: Path) -> list[int]:
    with running(ada, "host"):
        run(ada, "chair", "ask", "Move the depot?")
        with running(bo, "join", run(ada, "invite").strip()):
            wait_for("depot", bo, "vote")
    with running(bo, "join"):
        run(bo, "vote", "No")
    with running(ada, "host"):
        run(ada, "vote", "Yes")
        run(ada, "chair", "close-vote", "--now")
        link = run(ada, "invite").strip()
        with running(bo, "join", link):
            assert json.loads(wait_for('"late"', ada, "vote", "--json"))["counts"] == [1, 0, 0]
    with running(ada, "join", link, program=OLDER):
        counts: list[int] = json.loads(run(ada, "vote", "--json", program=OLDER))["counts"]
    return counts


def main() -> None:
    if not OLDER.exists():
        sys.exit(77)
    with tempfile.TemporaryDirectory() as folder:
        counts = counts_by_older(Path(folder) / "ada", Path(folder) / "bo")
    if counts != [1, 0, 0]:
        sys.exit(f"the older build counts a late ballot: {counts}")


if __name__ == "__main__":
    main()

"""The user of a bridge's node reads its folder through a lock. Exits 1 while the bug shows."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM = Path(os.environ["TIDEMESH_BUILD"]) / "tidemesh"
HELLO, ACT, SET_GUEST = 1, 14, 24


def run(state: Path, *words: str) -> str:
    command = [str(PROGRAM), *words, "--state", str(state)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    return done.stdout or done.stderr


def shows(text: str, state: Path, *words: str, seconds: float = 60) -> bool:
    deadline = time.monotonic() + seconds
    while text not in run(state, *words):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def start(stack: contextlib.ExitStack, state: Path, *words: str) -> None:
    flags = ["--state", str(state), "--name", state.name, "--listen", "127.0.0.1:0", "--no-port-mapping"]
    node = stack.enter_context(subprocess.Popen([str(PROGRAM), *words, *flags], stdout=subprocess.DEVNULL))
    stack.callback(node.kill)
    assert shows('"admitted"', state, "chair", "show", "--json")


def main() -> int:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ada, ben = folder / "Ada", folder / "Ben"
        start(stack, ada, "host")
        start(stack, ben, "join", run(ada, "invite").strip())
        bridge = stack.enter_context(socket.socket(socket.AF_UNIX))
        bridge.connect(str(ben / "api.sock"))
        caller = struct.pack("<I32s?", 1, os.urandom(32), False) + b"Caller"
        for kind, body in ((HELLO, struct.pack("<H", 1)), (SET_GUEST, caller), (ACT, b'{"do":"leave"}')):
            bridge.sendall(struct.pack("<IB", len(body) + 1, kind) + body)
        assert shows("Caller", ada, "chair", "show")
        run(ada, "chair", "door", "locked")
        assert shows("the meeting is locked", ben, "attendance")
        run(ada, "chat", "In confidence")
        if not shows("In confidence", ben, "chat", "--saved", seconds=5):
            return 0
    print("he reads what was said after the lock")
    return 1


if __name__ == "__main__":
    sys.exit(main())

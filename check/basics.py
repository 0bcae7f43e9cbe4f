"""Where the programs are, and how a story waits for what it needs."""
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path.cwd()
PROGRAM = (ROOT / "build/tidemesh").resolve()


class NotSetUp(RuntimeError):
    pass


def soon(condition: Callable[[], Any], seconds: float = 10) -> Any:
    give_up = time.monotonic() + seconds
    while not (held := condition()) and time.monotonic() < give_up:
        time.sleep(0.05)
    return held


def given(held: Any, what: object) -> Any:
    """For what a story needs before it can judge."""
    if not held:
        raise NotSetUp(f"could not set up: {what}")
    return held


def sh(command: str) -> str:
    done = subprocess.run(command, shell=True, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
    given(done.returncode == 0, f"{command}: {done.stderr}")
    return done.stdout


def text_of(file: str) -> str:
    return Path(file).read_text(errors="replace") if Path(file).exists() else ""


def background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()

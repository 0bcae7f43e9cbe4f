#!/usr/bin/env python3
"""Times a node's start and each command, with a history of made-up calls. Several programs are timed in turn."""

import argparse
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path

COMMANDS = ["status", "invite", "meetings", "chair", "chair title Water", "hand", "chat", "attendance"]
FLAGS = ["--listen", "127.0.0.1:0", "--no-port-mapping", "--no-page", "--quiet", "--log-level", "warn"]


class Node:
    def __init__(self, program: Path, state: Path) -> None:
        self.program = program
        self.state = state
        self.figures: dict[str, list[float]] = defaultdict(list)

    def line(self, command: str) -> list[str]:
        return [str(self.program), *command.split(), "--state", str(self.state)]

    def ask(self, command: str) -> str:
        began = time.monotonic()
        answer = subprocess.run(self.line(command), capture_output=True, text=True, check=False)
        self.figures[f"`{command}`, ms"].append(1000 * (time.monotonic() - began))
        if answer.returncode != 0 and not answer.stdout:  # 0.2.0 prints a part of a long chat, and fails
            raise SystemExit(answer.stderr)
        return answer.stdout

    def note_memory(self, pid: int, field: str, label: str) -> None:
        status = Path(f"/proc/{pid}/status").read_text()
        self.figures[label].append(int(re.findall(rf"{field}:\s*(\d+)", status)[0]) / 1000)

    @contextmanager
    def running(self) -> Iterator[None]:
        began = time.monotonic()
        with subprocess.Popen(self.line("host") + FLAGS) as node:
            try:
                while subprocess.run(self.line("status"), capture_output=True, check=False).returncode != 0:
                    if node.poll() is not None:
                        raise SystemExit(node.returncode)
                self.figures["start, ms"].append(1000 * (time.monotonic() - began))
                self.note_memory(node.pid, "VmRSS", "memory then, MB")
                yield
                self.note_memory(node.pid, "VmHWM", "most memory, MB")
                self.ask("leave")
            finally:
                node.terminate()

    def fill(self, past_calls: list[str]) -> None:
        with self.running():
            invitation = re.findall(r"tidemesh1_[\w-]+", self.ask("invite"))[0]
        history = next(self.state.rglob("meeting-*.history"), None)
        with (history or next(self.state.rglob("meeting-*.log"))).open("ab") as file:
            subprocess.run([*past_calls, invitation, *([] if history else ["--old"])], stdout=file, check=True)
        self.figures.clear()

    def measure(self) -> None:
        with self.running():
            self.ask("invite")  # waits until the node has looked for company
            self.figures["`invite`, ms"].pop()
            for command in COMMANDS:
                lines = self.ask(command).count("\n")
                if command in ("chat", "attendance"):
                    self.figures[f"`{command}`, lines"].append(lines)
                    self.figures[f"longest `status --json` beside `{command}`, ms"].append(self.hold_up(command))

    def hold_up(self, command: str) -> float:
        """The loop that answers also carries the frames."""
        times = [time.monotonic()]
        with subprocess.Popen(self.line(command), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as long:
            while len(times) == 1 or long.poll() is None:
                subprocess.run(self.line("status --json"), capture_output=True, check=False)
                times.append(time.monotonic())
        return 1000 * max(later - earlier for earlier, later in pairwise(times))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("past_calls", help="a bench_past_calls")
    parser.add_argument("programs", type=Path, nargs="+", help="builds of tidemesh, from 0.2.0 on")
    parser.add_argument("--calls", default="30")
    parser.add_argument("--people", default="5000", help="in each call")
    parser.add_argument("--messages", default="58000", help="in all")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    sizes = [f"--{size}={getattr(options, size)}" for size in ("calls", "people", "messages")]
    with tempfile.TemporaryDirectory() as folder:
        nodes = [Node(program.resolve(), Path(folder, str(place))) for place, program in enumerate(options.programs)]
        for node in nodes:
            node.fill([options.past_calls, *sizes])
        for node in nodes * options.runs:
            node.measure()
    print("| median (worst) |", " | ".join(map(str, options.programs)), "|")
    for label in nodes[0].figures:
        cells = (f"{statistics.median(node.figures[label]):,.0f} ({max(node.figures[label]):,.0f})" for node in nodes)
        print(f"| {label} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()

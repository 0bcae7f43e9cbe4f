#!/usr/bin/env python3
"""Times what users ask of a node that has a history of made-up calls, and how long each holds frames up.

Two members talk throughout, and one has a camera, which needs ffmpeg. Several programs are timed in turn.
"""

import argparse
import os
import re
import shlex
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from speech import DEADLINE_MS, Talker

FLAGS = "--listen 127.0.0.1:0 --no-port-mapping --no-page --quiet --log-level warn --cap-kbps 50000"
CAMERA = "ffmpeg -v quiet -re -f lavfi -i testsrc=640x360:30 -c:v libvpx -deadline realtime -b:v 400k -g 15 -f ivf -"
COMMANDS = [
    *("status", "invite", "meetings", "hand", "chair", "chair check", "chair title Water", "chair spotlight Ben"),
    *("chair lower-hand Ana", "chair ask Agreed?", "vote Yes", "chair close-vote", "chair ballots", "vote"),
    *("chat Hello", "chat", "attendance", "minutes", "chair report report.html", "file send map.bin", "file list"),
]
PATIENCE_S = 120


def wait_until(is_so: Callable[[], object]) -> None:
    give_up_at = time.monotonic() + PATIENCE_S
    while not is_so():
        if time.monotonic() > give_up_at:
            raise SystemExit("gave up waiting")
        time.sleep(0.005)


class Meeting:
    """Ana's node has the history, and is given the commands. Ben joins with an empty disk."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.program = program
        self.folder = folder
        self.running = ExitStack()
        self.talkers: list[Talker] = []
        self.failures = 0
        self.failed: set[str] = set()
        self.took_ms: dict[str, list[float]] = defaultdict(list)
        self.ages_ms: dict[str, list[list[float]]] = defaultdict(list)

    def line(self, who: str, command: str) -> list[str]:
        return [str(self.program), *shlex.split(command), "--state", who]

    def ask(self, who: str, command: str) -> str:
        answer = self.folder / "answer"
        with answer.open("w") as file:  # reading a pipe would hold up the talkers
            done = subprocess.run(self.line(who, command), cwd=self.folder, stdout=file, check=False)
        self.failures += done.returncode != 0
        with answer.open() as file:
            return file.read(4096)

    def start(self, line: list[str], stdin: int | None = None, stdout: int | None = None) -> subprocess.Popen[bytes]:
        child = self.running.enter_context(subprocess.Popen(line, cwd=self.folder, stdin=stdin, stdout=stdout))
        self.running.callback(child.terminate)
        return child

    def start_node(self, who: str, command: str) -> None:
        self.start(self.line(who, f"{command} --name {who} {FLAGS}"))
        status = self.line(who, "status")
        wait_until(lambda: subprocess.run(status, cwd=self.folder, capture_output=True, check=False).returncode == 0)

    def invitation(self) -> str:
        return str(re.findall(r"tidemesh1_[\w-]+", self.ask("Ana", "invite"))[0])

    @contextmanager
    def timing(self, label: str) -> Iterator[None]:
        heard = [len(talker.ages_ms) for talker in self.talkers]
        began, failures = time.monotonic(), self.failures
        yield
        if self.failures > failures:
            self.failed.add(label)
        self.took_ms[label].append(1000 * (time.monotonic() - began))
        time.sleep(2 * DEADLINE_MS / 1000)
        since = zip(self.talkers, heard, strict=False)
        self.ages_ms[label].append([age for talker, count in since for age in talker.ages_ms[count:]])

    def fill(self, past_calls: list[str]) -> None:
        with self.running:
            self.start_node("Ana", "host")
            invitation = self.invitation()
            self.ask("Ana", "leave")
        with next(self.folder.rglob("meeting-*.history")).open("ab") as file:
            subprocess.run([*past_calls, invitation], stdout=file, check=True)

    def meet(self) -> None:
        with self.timing("start"):
            self.start_node("Ana", "host")
        invitation = self.invitation()
        self.talkers.append(Talker(self.folder / "Ana"))
        with self.timing("join, until speech is heard"):
            self.start_node("Ben", f"join {invitation}")
            self.talkers.append(Talker(self.folder / "Ben"))
            wait_until(lambda: self.talkers[-1].ages_ms)
        with self.timing("then `chat` at the newcomer"):
            self.ask("Ben", "chat")
        with self.timing("nothing, for 3 s"):
            time.sleep(3)

    def watch_and_record(self) -> None:
        frames, into = os.pipe()
        self.start(CAMERA.split(), stdout=into)
        self.start(self.line("Ben", "publish --ivf"), stdin=frames)
        time.sleep(2)
        with self.timing("`watch` another camera, until its key frame"):
            watcher = self.start(self.line("Ana", "watch Ben --ivf"), stdout=subprocess.PIPE)
            if not watcher.stdout or len(watcher.stdout.read(100)) < 100:
                raise SystemExit("no picture came")
        watcher.kill()
        recording = self.folder / "call.mp4"
        with self.timing("`record`, until the file grows"):
            recorder = self.start(self.line("Ana", f"record {recording} --height 720"))
            wait_until(lambda: recording.exists() and recording.stat().st_size > 5000)
        with self.timing("ending that"):
            recorder.send_signal(signal.SIGINT)
            recorder.wait()

    def measure(self, file_bytes: int) -> None:
        (self.folder / "map.bin").write_bytes(os.urandom(file_bytes))
        with self.running:
            self.meet()
            for command in COMMANDS:
                with self.timing(f"`{command}`"):
                    self.ask("Ana", command)
            with self.timing("`file get` at the other"):
                self.ask("Ben", "file get map.bin --to copy.bin")
            self.watch_and_record()
            with self.timing("`leave`"):
                self.ask("Ben", "leave")


def cell(meetings: list[Meeting], label: str) -> str:
    took = [ms for meeting in meetings for ms in meeting.took_ms[label]]
    runs = [ages for meeting in meetings for ages in meeting.ages_ms[label]]
    oldest = [max(ages, default=0) for ages in runs]
    missed = sum(age >= DEADLINE_MS for ages in runs for age in ages)
    spreads = (f"{statistics.median(each):,.0f} ({max(each):,.0f})" for each in (took, oldest))
    failed = sum(label in meeting.failed for meeting in meetings)
    return (f"{failed} failed: " if failed else "") + " | ".join([*spreads, str(missed)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("past_calls", help="a bench_past_calls")
    parser.add_argument("programs", type=Path, nargs="+", help="builds of tidemesh, with tidemesh-record beside each")
    parser.add_argument("--calls", default="45")
    parser.add_argument("--people", default="3500", help="in each call")
    parser.add_argument("--messages", default="50000", help="in all")
    parser.add_argument("--file-bytes", type=int, default=20_000_000)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    sizes = [f"--{size}={getattr(options, size)}" for size in ("calls", "people", "messages")]
    results: list[list[Meeting]] = [[] for _ in options.programs]
    for _ in range(options.runs):
        for program, meetings in zip(options.programs, results, strict=True):
            with tempfile.TemporaryDirectory() as folder:
                meetings.append(Meeting(program.resolve(), Path(folder)))
                meetings[-1].fill([options.past_calls, *sizes])
                meetings[-1].measure(options.file_bytes)
    print("| median (worst) |", " takes, ms | oldest frame, ms | missed |" * len(results))
    for label in results[0][0].took_ms:
        print(f"| {label} |", " | ".join(cell(meetings, label) for meetings in results), "|")


if __name__ == "__main__":
    main()

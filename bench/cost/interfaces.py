#!/usr/bin/env python3
"""Times what users ask of a node that has a history of made-up calls, and how long each holds frames up.

Two members talk throughout, and one has a camera, which needs ffmpeg. Several programs are timed in turn.
"""

import argparse
import os
import re
import shlex
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from speech import DEADLINE_MS, Talker

FLAGS = "--listen 127.0.0.1:0 --no-port-mapping --no-page --quiet --log-level warn --cap-kbps 50000"
CAMERA = "ffmpeg -v quiet -re -f lavfi -i testsrc=640x360:30 -c:v libvpx -deadline realtime -b:v 400k -g 15 -f ivf -"
COMMANDS = [
    *("status", "invite", "meetings", "hand", "chair", "chair check", "chair title Water", "chair spotlight Ben"),
    *("chair lower-hand Ana", "chair ask Agreed?", "vote Yes", "chair close-vote", "chair ballots", "vote"),
    *("chat Hello", "chat", "attendance", "minutes", "chair report report.html", "file list"),
]
PATIENCE_S = 300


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
        self.failed: Counter[str] = Counter()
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

    def succeeds(self, who: str, command: str) -> bool:
        line = self.line(who, command)
        return subprocess.run(line, cwd=self.folder, capture_output=True, check=False).returncode == 0

    def start_node(self, who: str, command: str) -> None:
        self.start(self.line(who, f"{command} --name {who} {FLAGS}"))
        wait_until(lambda: self.succeeds(who, "status"))

    def invitation(self) -> str:
        return str(re.findall(r"tidemesh1_[\w-]+", self.ask("Ana", "invite"))[0])

    @contextmanager
    def timing(self, label: str) -> Iterator[None]:
        heard = [len(talker.ages_ms) for talker in self.talkers]
        began, failures = time.monotonic(), self.failures
        yield
        self.failed[label] += self.failures > failures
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
        with self.running, self.timing("the first start, until the keepers have saved it all"):
            self.start_node("Ana", "host")
            wait_until(lambda: self.succeeds("Ana", "chat"))
            self.ask("Ana", "leave")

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
        os.close(frames)
        os.close(into)
        time.sleep(2)
        with self.timing("`watch` another camera, until its key frame"):
            watcher = self.start(self.line("Ana", "watch Ben --ivf"), stdout=subprocess.PIPE)
            if not watcher.stdout or len(watcher.stdout.read(100)) < 100:
                raise SystemExit("no picture came")
        watcher.kill()
        recording = self.folder / "call.mp4"
        with self.timing("`record`, until the file grows"):
            recorder = self.start(self.line("Ana", f"record {recording} --height 720"), stdout=subprocess.DEVNULL)
            wait_until(lambda: recording.exists() and recording.stat().st_size > 5000)
        with self.timing("ending that"):
            recorder.send_signal(signal.SIGINT)
            recorder.wait()

    def measure(self, file_bytes: int) -> None:
        (self.folder / "map.bin").write_bytes(os.urandom(file_bytes))
        name = f"map-{len(self.took_ms['start'])}.bin"
        with self.running:
            self.meet()
            for command in COMMANDS:
                with self.timing(f"`{command}`"):
                    self.ask("Ana", command)
            with self.timing("`file send`"):
                self.ask("Ana", f"file send map.bin --name {name}")
            with self.timing("`file get` at the other"):
                self.ask("Ben", f"file get {name}")
            self.watch_and_record()
            with self.timing("`leave`"):
                self.ask("Ben", "leave")
            self.ask("Ana", "leave")
        self.talkers.clear()
        shutil.rmtree(self.folder / "Ben")
        for made in ("call.mp4", "report.html"):
            (self.folder / made).unlink()


def cell(meeting: Meeting, label: str) -> str:
    oldest = [max(ages, default=0) for ages in meeting.ages_ms[label]]
    missed = sum(age >= DEADLINE_MS for ages in meeting.ages_ms[label] for age in ages)
    spreads = (f"{statistics.median(each):,.0f} ({max(each):,.0f})" for each in (meeting.took_ms[label], oldest))
    return (f"{meeting.failed[label]} failed: " if meeting.failed[label] else "") + " | ".join([*spreads, str(missed)])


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
    with ExitStack() as folders:
        meetings = [
            Meeting(program.resolve(), Path(folders.enter_context(tempfile.TemporaryDirectory())))
            for program in options.programs
        ]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda meeting: meeting.fill([options.past_calls, *sizes]), meetings))
        for meeting in meetings * options.runs:
            meeting.measure(options.file_bytes)
    print("| median (worst) |", " takes, ms | oldest frame, ms | missed |" * len(meetings))
    for label in meetings[0].took_ms:
        print(f"| {label} |", " | ".join(cell(meeting, label) for meeting in meetings), "|")


if __name__ == "__main__":
    main()

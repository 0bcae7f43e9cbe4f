"""Ten nodes in a call, and seeded faults for them, while a probe's own clients work at each."""
import contextlib
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import clients
import disk
from meeting import Shared
from probes_disks import cut_power, with_disks
from room import Room, need, soon

NAMES = "abcdefghij"
LOSS_PERCENT = 2


def addresses(names: str) -> str:
    return "{ " + ", ".join(f"198.18.0.{ord(name) - 96}" for name in names) + " }"


@contextlib.contextmanager
def dropping(r: Room, *matches: str) -> Iterator[None]:
    heal = r.drop(*matches)
    yield
    heal()


def cut_off(r: Room, names: str, only: str = "") -> contextlib.AbstractContextManager[None]:
    return r.cut(names, only)


def add_load(r: Room, names: Sequence[str]) -> None:
    """Three cameras and two voices, which everybody watches."""
    for number, name in enumerate(names):
        Path(f"state-{number}").symlink_to(name)
    cast = dict(seed=r.seed, modes=["full"] * len(names), cameras=[1, 2, 3], speakers=[0, 1], thumbnail=0,
                floor=100, ceiling=400)
    for child in clients.start_media(cast, Shared()):
        r.afterwards.callback(child.kill)


class Storm:
    """Three folders are lost in all, which is as many as a confirmed message or file must outlast."""

    def __init__(self, r: Room) -> None:
        self.r, self.rng = r, random.Random(r.seed)
        self.wiped: dict[str, float] = {}
        with_disks(r, NAMES)
        r.gather(NAMES[1:])
        time.sleep(1)
        self.invitation = r.invite("a")
        r.lose(LOSS_PERCENT)
        add_load(r, NAMES)

    def some(self, most: int) -> str:
        return "".join(self.rng.sample(NAMES, self.rng.randint(1, most)))

    def wait(self, least: float, most: float) -> None:
        time.sleep(self.rng.uniform(least, most))

    def power_cut(self, names: str = "") -> None:
        names = names or self.some(5)
        ended = [name for name in names if self.r.nodes[name].poll() is not None]
        need(not ended, f"ended by themselves: {ended}")
        cut_power(self.r, *names)
        self.wait(0, 3)
        for name in names:
            self.r.start(name, *(["host"] if name == "a" else ["join", self.invitation]))

    def pause(self) -> None:
        names = self.some(4)
        for how in (signal.SIGSTOP, signal.SIGCONT):
            for name in names:
                self.r.nodes[name].send_signal(how)
            self.wait(1, 5)

    def partition(self) -> None:
        with cut_off(self.r, self.some(5)):
            self.wait(2, 6)
            self.power_cut(self.some(2))
            self.wait(2, 6)

    def wipe(self, old: bool) -> None:
        name = self.rng.choice([name for name in NAMES[2:] if name not in self.wiped])
        self.r.nodes[name].send_signal(signal.SIGSTOP)
        self.r.back_up(name)
        self.r.nodes[name].send_signal(signal.SIGCONT)
        self.wait(8, 9)
        self.r.restore(name)
        self.wiped[name] = time.monotonic()
        if not old:
            shutil.rmtree(name)
        disk.settle(name)
        self.r.start(name, "join", self.invitation)

    def rage(self, work: Callable[[str, random.Random], None]) -> None:
        """Calls `work` for each node, over and over, until the faults have been played."""
        over = threading.Event()

        def keep_working(name: str) -> None:
            rng = random.Random(f"{self.r.seed} {name}")
            while not over.wait(0.02):
                with contextlib.suppress(OSError, subprocess.TimeoutExpired):
                    work(name, rng)

        faults: list[Callable[[], None]] = [self.power_cut, self.power_cut, self.pause, self.partition] * 2
        faults += [lambda: self.wipe(True), lambda: self.wipe(True), lambda: self.wipe(False)]
        self.rng.shuffle(faults)
        with ThreadPoolExecutor(len(NAMES)) as pool:
            workers = [pool.submit(keep_working, name) for name in NAMES]
            try:
                for fault in faults:
                    self.wait(0.5, 3)
                    fault()
            finally:
                over.set()
        for worker in workers:
            worker.result()
        self.meet_again()

    def meet_again(self) -> None:
        need(soon(lambda: all({person["name"] for person in self.r.view(name)["people"]} >= set(NAMES)
                              for name in NAMES), 60), "a minute after the faults they have not all met again")

#!/usr/bin/env python3
"""Times what a caller and a chair ask of the telephone bridge, and how long each holds frames up.

The bridge's node has a history of made-up calls, as in interfaces.py. The provider and the telephones are those of
check/caller.py, in a network of its own. Each time runs from a key's first packet, or from the start of a command.
"""

import argparse
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from interfaces import Meeting, cell, wait_until

sys.path.append(str(Path(__file__).resolve().parents[2] / "check"))
from caller import HUM, MU_LAW, SAMPLES, Line, Provider, loudness  # type: ignore[import]
from room import Room, isolate  # type: ignore[import]
from voices import Guest, Listener  # type: ignore[import]

QUIET = b"\xff" * SAMPLES
TALKERS = 5  # of the other callers
PROMPTS_S = 15  # the bridge's welcome is over by then


class Phone(Line):  # type: ignore[misc]
    """It is quiet until it is given a sound."""

    def __init__(self, provider: Provider, number: int) -> None:
        super().__init__(provider, f"+1555010{number:04}")
        self.sound = QUIET

    def hears_anything(self) -> bool:
        return loudness([MU_LAW[code] for code in self.heard[-SAMPLES:]])[0] > 0.005


class Calls:
    """Ana's node has the bridge and the chair. What is timed ends at Ben's node, or in the caller's ear."""

    def __init__(self, meeting: Meeting, room: Room) -> None:
        self.meeting, self.room = meeting, room
        room["Ana"].program = room["Ben"].program = meeting.program
        self.listener = Listener(room, "Ben")
        with meeting.timing("starting the bridge, until it has registered"):
            self.provider = Provider(room["Ana"])
        with meeting.timing("`pin`"):
            self.pin = room["Ana"].pin()

    def time(self, label: str, begin: Callable[[], object], is_done: Callable[[], object]) -> None:
        with self.meeting.timing(label):
            begin()
            wait_until(is_done)

    def callers(self) -> int:
        return sum(person["name"].startswith("Tel.") for person in self.room["Ben"].view()["people"])

    def dial(self, number: int) -> Phone:
        """Keys in all of the PIN but its last digit."""
        phone = Phone(self.provider, number)
        phone.press(self.pin[:-1])
        return phone

    def bring_crowd(self, count: int) -> list[Phone]:
        with ThreadPoolExecutor(count + 1) as pool:
            crowd = list(pool.map(self.dial, range(count)))
        if crowd:
            last_keys = lambda: [phone.queue_key(self.pin[-1]) for phone in crowd]
            self.time("all others key in their last digit, until listed", last_keys, lambda: self.callers() == count)
        return crowd

    def come_in(self) -> tuple[Phone, str]:
        with self.meeting.timing("dialling, until answered"):
            phone = Phone(self.provider, 789)
        phone.press(self.pin[:-1])
        listed = lambda: self.room["Ben"].find("Tel. *789")
        self.time("the last digit, until listed", lambda: phone.queue_key(self.pin[-1]), listed)
        time.sleep(PROMPTS_S)
        wait_until(lambda: not phone.hears_anything())
        return phone, listed()["id"]

    def talk(self, phone: Phone, caller: str) -> None:
        with self.meeting.timing("a caller's first sound, until a member has it"):
            began, phone.sound = time.monotonic(), HUM
            wait_until(lambda: self.listener.count(caller, began))

    def listen(self, phone: Phone) -> None:
        with self.meeting.timing("a new voice at another node, until the caller hears it"):
            speaker = Guest(self.room, "Ben", "Speaker")
            wait_until(phone.hears_anything)
        speaker.over.set()

    def press(self, phone: Phone, keys: str, label: str, is_done: Callable[[], object]) -> None:
        phone.press(keys[:-1])
        self.time(label, lambda: phone.queue_key(keys[-1]), is_done)

    def measure(self, others: int) -> None:
        ana, ben = self.room["Ana"], self.room["Ben"]
        crowd = self.bring_crowd(others)
        phone, caller = self.come_in()
        self.listen(phone)
        for each in crowd[:TALKERS]:
            each.sound = HUM
        self.talk(phone, caller)
        self.press(phone, "*9", "`*9`, until the hand is up", lambda: caller in ben.view()["hands"])
        ana.must("chair", "ask", "Agreed?")
        self.press(phone, "*71", "`*7` and a digit, until counted", lambda: ben.view()["votes"][0]["counts"][0])
        ana.must("chair", "close-vote")

        def is_on_air() -> bool:
            with ben.link() as link:
                return any(each["source"] == caller for each in link.status()["streams"])

        self.press(phone, "*6", "`*6`, until the microphone is off", lambda: not is_on_air())
        is_muted = lambda: ben.find("Tel. *789").get("muted")
        self.time("`chair mute` of a caller", lambda: ana.must("chair", "mute", caller), is_muted)
        self.time("hanging up, until not listed", phone.hang_up, lambda: self.callers() == others)
        bridge = self.provider.bridge
        self.time("stopping the bridge", lambda: bridge.send_signal(signal.SIGINT), lambda: bridge.poll() is not None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("past_calls", type=Path, help="a bench_past_calls")
    parser.add_argument("program", type=Path, help="a build of tidemesh, with tidemesh-phone beside it")
    parser.add_argument("--calls", default="45")
    parser.add_argument("--people", default="3500", help="in each call")
    parser.add_argument("--messages", default="50000", help="in all")
    parser.add_argument("--callers", type=int, default=63, help="beside the one that is timed")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    if not isolate():
        sys.exit("cannot make a network of its own")
    sizes = [f"--{size}={getattr(options, size)}" for size in ("calls", "people", "messages")]
    with tempfile.TemporaryDirectory() as folder:
        meeting = Meeting(options.program.resolve(), Path(folder))
        meeting.fill([str(options.past_calls.resolve()), *sizes])
        os.chdir(folder)
        with meeting.running:
            meeting.meet()
            meeting.took_ms.clear()
            for seed in range(options.runs):
                room = Room(seed)
                meeting.running.callback(room.close)
                Calls(meeting, room).measure(options.callers)
                room.close()
    print("| median (worst) | takes, ms | oldest frame, ms | missed |")
    for label in meeting.took_ms:
        print(f"| {label} | {cell(meeting, label)} |")


if __name__ == "__main__":
    main()

"""One member of a room: its folder, its node, and the commands that its user gives."""
from __future__ import annotations

import contextlib
import csv
import json
import os
import re
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import wire
from api import Api
from basics import PROGRAM, NotSetUp, given, soon, text_of

if TYPE_CHECKING:
    from room import Room


class Outcome(NamedTuple):
    returncode: int
    stdout: str
    stderr: str


class Member:
    process: subprocess.Popen[bytes]

    def __init__(self, room: Room, name: str, ip: str) -> None:
        self.room, self.name, self.ip, self.state = room, name, ip, name
        self.program, self.cap = PROGRAM, room.cap
        self.prefix: Sequence[str] = ()  # what runs its node and its commands, such as setpriv

    def launch(self, *how: str, page: bool = False, wrap: Sequence[str] = ()) -> None:
        """Flags in `how` replace the usual ones."""
        usual = {"--name": self.name, "--cap-kbps": self.cap}
        if self.name not in self.room.homes and "--listen" not in how:
            usual |= {"--listen": f"{self.ip}:7400", "--advertise": f"{self.ip}:7400"}
        flags = [str(word) for flag, value in usual.items() if value and flag not in how for word in (flag, value)]
        self.log_begins = len(text_of(f"{self.name}.txt"))
        self.process = self.room.nodes[self.name] = self.spawn(
            f"{self.name}.txt", *how, *flags, *["--no-page", "--quiet"] * (not page), "--no-port-mapping",
            wrap=wrap, env=self.room.environment | self.room.machines.get(self.name, {}))

    def start(self, *how: str, page: bool = False, wrap: Sequence[str] = ()) -> Member:
        """Returns as soon as the node listens."""
        self.launch(*how, page=page, wrap=wrap)
        give_up = time.monotonic() + 30
        while self.process.poll() is None and time.monotonic() < give_up:
            with contextlib.suppress(OSError), self.link():
                return self
            time.sleep(0.002)
        raise NotSetUp(f"could not set up: {self.name} does not start: {self.log()[-300:]}")

    def spawn(self, log: str, *words: str, wrap: Sequence[str] = (), **pipes: Any) -> subprocess.Popen[bytes]:
        home = self.room.homes.get(self.name, ())
        return self.room.launch(log, *home, *wrap, *self.prefix, self.program, *words, "--state", self.state, **pipes)

    def leave(self) -> Outcome:
        outcome = self.run("leave")
        self.room.nodes.pop(self.name).wait(60)
        return outcome

    def is_alive(self) -> bool:
        return self.process.poll() is None

    def log(self) -> str:
        """That of its latest run."""
        return text_of(f"{self.name}.txt")[self.log_begins:]

    def page(self) -> str:
        return given(soon(lambda: re.search(r"http://127\S+", self.log())), f"{self.name} serves no page")[0]

    def peak_memory_mb(self) -> int:
        found = re.search(r"VmHWM:\s+(\d+)", text_of(f"/proc/{self.process.pid}/status"))
        return int(found[1]) // 1024 if found else 0

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    # The command line

    def run(self, *words: str, typed: str = "", patience: float = 90) -> Outcome:
        done = subprocess.run([*self.prefix, self.program, *words, "--state", self.state], env=self.room.environment,
                              input=typed, text=True, capture_output=True, timeout=patience)
        return Outcome(done.returncode, done.stdout, done.stderr)

    def casts(self, choice: str) -> bool:
        """Whether the ballot is confirmed as saved. If it is not, it must be pending."""
        code, _, errors = self.run("vote", choice)
        is_taken = code == 0 or (code == 3 and "pending" in errors)
        given(is_taken, f"{self.name}: vote {choice} exits {code}: {errors.strip()}")
        return code == 0

    def says(self, text: str) -> bool:
        """Whether the message is confirmed as saved. If it is not, it must be pending."""
        code, _, errors = self.run("chat", text)
        given(code == 0 or "pending" in errors, f"{self.name}: chat exits {code}: {errors.strip()}")
        return code == 0

    def must(self, *words: str, typed: str = "") -> str:
        code, out, errors = self.run(*words, typed=typed)
        given(code == 0, f"{self.name}: {' '.join(words)} exits {code}: {errors.strip()}")
        return out.strip()

    def table(self, *words: str, in_reach: bool = False) -> list[dict[str, str]]:
        """It must be whole, unless all that is within reach will do, as while a cut heals."""
        code, out, errors = self.run(*words)
        given(code == 0 or (code == 3 and in_reach), f"{self.name}: {' '.join(words)} exits {code}: {errors.strip()}")
        return list(csv.DictReader(out.splitlines()))

    def invite(self) -> str:
        return given(re.search(r"tidemesh1_\S+", self.run("invite").stdout), f"{self.name} gives no link")[0]

    def pin(self) -> str:
        return re.sub(r"\D", "", self.must("pin"))

    def status(self) -> Any:
        return json.loads(self.must("status", "--json"))

    def vote(self, question: str) -> Any:
        """Its result, if it calls that whole."""
        code, out, _ = self.run("vote", "--json", "--question", question)
        return json.loads(out) if code == 0 and out else {}

    def transcript(self, *flags: str) -> tuple[int, list[str], str]:
        code, out, errors = self.run("transcript", "--json", *flags)
        return code, [line["text"] for line in json.loads(out or "[]")], errors.strip()

    # The local API

    def link(self) -> wire.Link:
        return wire.Link(f"{self.state}/api.sock", 15)

    def api(self, patience: float = 25) -> Api:
        return Api(self.state, patience)

    def id(self) -> str:
        with self.api() as api:
            return api.id

    def do(self, what: str, **fields: object) -> tuple[bool, Any]:
        with self.api() as api:
            return api.do(what, **fields)

    def view(self) -> Any:
        with self.link() as link:
            return json.loads(link.ask(wire.FOLLOW, wire.MEETING))

    def find(self, name: str, among: str = "people") -> Any:
        return next((each for each in self.view()[among] if each["name"] == name), None)

    def id_of(self, name: str) -> str:
        """Waits until that person is in, or at the door."""
        return given(soon(lambda: self.find(name) or self.find(name, "waiting"), 45), f"{name} does not arrive")["id"]

    def wait_for(self, standing: str) -> Member:
        given(soon(lambda: self.view()["standing"] == standing, 20), f"{self.name} is not {standing}")
        return self

    def sees(self, people: int) -> None:
        given(soon(lambda: len(self.view()["people"]) == people, 40), f"{self.name} does not list {people} people")

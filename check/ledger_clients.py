"""Clients that chat, caption, vote, close and read, by the command line and the API, and note it all in a ledger."""
import contextlib
import csv
import datetime
import json
import math
import random
import re
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

import wire
from oracle import Answer, Ledger, Write
from room import Room

CHOICES = ["north", "south", "east", "west", "port", "hill", "ford", "town"]
GUEST_PAST = 24
Work = Callable[[str, random.Random], None]


def named_moment(warning: str) -> float:
    if "whole up to" not in warning:
        return math.inf
    found = re.search(r"whole up to (\d{4}-\d\d-\d\d.\d\d:\d\d(:\d\d)?)", warning)
    assert found, warning
    return datetime.datetime.fromisoformat(found[1] + "+00:00").timestamp()


class Clients:
    def __init__(self, r: Room, chairs: str) -> None:
        self.r, self.chairs, self.ledger = r, chairs, Ledger()
        self.runs: dict[str, tuple[str, int]] = {}  # the id and number of each node that is up
        self.questions: list[str] = []
        self.days_s = self.fastest_clock_s = self.call_began = 0.0

    def now(self) -> float:
        return time.time() + self.days_s

    @contextlib.contextmanager
    def writing(self, name: str, text: str, question: str = "") -> Iterator[Write]:
        if not (run := self.runs.get(name)):
            raise ConnectionError("it is down")
        self.ledger.writes.append(write := Write(name, *run, text, question, self.now()))
        yield write

    def say(self, name: str, rng: random.Random) -> None:
        with self.writing(name, f"{name} {rng.randbytes(6).hex()}") as write:
            if rng.random() < 0.5:
                is_saved = self.r[name].run("chat", write.text).returncode == 0
            else:
                with self.r[name].api(8) as api:
                    api.send(wire.FOLLOW)
                    api.send(wire.ACT, json.dumps({"do": "say", "text": write.text}).encode())
                    is_saved, end = False, time.monotonic() + 8
                    while not is_saved and time.monotonic() < end:
                        is_saved = any(each["text"] == write.text and each["state"] in ("sent", "delivered")
                                       for each in json.loads(api.expect(wire.CHAT)[1]))
            write.saved_at = self.now() if is_saved else math.inf

    def vote(self, name: str, rng: random.Random) -> None:
        for question in self.questions[-1:]:
            with self.writing(name, rng.choice(CHOICES), question) as write:
                if rng.random() < 0.5:
                    is_saved = self.r[name].run("vote", write.text, "--question", question).returncode == 0
                else:
                    is_done, done = self.r[name].do("vote", question=question, choice=write.text)
                    is_saved = is_done and "pending" not in done
                write.saved_at = self.now() if is_saved else math.inf

    def caption(self, name: str, rng: random.Random) -> None:
        with self.writing(name, f"{name} {rng.randbytes(6).hex()}") as write:
            write.matter = "transcript"
            code = self.r[name].run("caption", typed=write.text + "\n")[0]
            write.saved_at = self.now() if code == 0 else math.inf

    def vote_as_caller(self, name: str, rng: random.Random) -> None:
        """Each node has one caller, who dials, votes and hangs up."""
        with self.r[name].api(8) as api:
            api.set_guest(1, random.Random(name).randbytes(32), f"caller of {name}")
            state = api.guest(1, 5, standing="admitted")
            if state.get("standing") != "admitted" or not state["question"]:
                return
            choice = rng.choice([each for each in range(1, len(CHOICES) + 1) if each != state["counted"]])
            write = Write(name, state["id"], -1, CHOICES[choice - 1], f"{state['question']:016x}", self.now())
            self.ledger.writes.append(write)
            api.send(wire.GUEST_VOTE, struct.pack("<IQB", 1, state["question"], choice))
            has_few_copies, end = False, time.monotonic() + 5
            while write.saved_at == math.inf and time.monotonic() < end:
                kind, body = api.expect(wire.GUEST, GUEST_PAST)
                if kind == GUEST_PAST:
                    has_few_copies = struct.unpack_from("<I6Q", body)[6] == state["question"]
                else:
                    question, _, counted = struct.unpack_from("<QBB", body, 41)
                    is_counted = (question, counted) == (state["question"], choice)
                    write.saved_at = self.now() if is_counted and not has_few_copies else math.inf

    def chair(self, name: str, rng: random.Random) -> None:
        """Every chair closes what is open, so closes race each other and the ballots."""
        for question in [each for each in self.questions if each not in self.ledger.closes]:
            self.ledger.closes_begun.setdefault(question, self.now())
            if self.r[name].run("chair", "close-vote", question).returncode == 0:
                self.ledger.closes.setdefault(question, self.now())
            elif any(each.is_whole and any(vote["id"] == question and "closed" in vote for vote in each.rows)
                     for each in self.ledger.answers[::-1] if each.matter == "votes"):
                self.ledger.closes.setdefault(question, self.now())
        if len(self.questions) - len(self.ledger.closes) < 2:
            is_done, done = self.r[name].do("ask", text=f"Question {rng.random()}", choices=CHOICES)
            self.questions += [done["id"]] if is_done else []
        time.sleep(rng.uniform(2, 6))

    def read_by_command(self, name: str, matter: str, question: str = "") -> Answer:
        words = {"chat": ["chat", "--json"], "attendance": ["attendance"], "votes": ["vote", "--json"],
                 "ballots": ["chair", "ballots", question], "transcript": ["transcript", "--all", "--json"]}[matter]
        asked_at = self.now()
        code, out, errors = self.r[name].run(*words)
        rows = list(map(json.loads, out.splitlines()) if "--json" in words else csv.DictReader(out.splitlines()))
        rows = rows[0] if rows and matter == "transcript" else rows
        key = {"chat": "text", "transcript": "text", "attendance": "id"}.get(matter)
        return Answer(name, matter, asked_at, code == 0, [row[key] for row in rows] if key else rows,
                      named_moment(errors) - self.fastest_clock_s, self.call_began * ("you were in" in errors),
                      question)

    def read_by_api(self, name: str, matter: str) -> Answer:
        with self.r[name].api() as api:
            asked_at, texts = self.now(), dict[str, str]()
            if matter == "chat":
                api.send(wire.FOLLOW)
            action = {"do": "votes"} if matter == "votes" else {"do": "confirm", "what": matter}
            api.send(wire.ACT, json.dumps(action).encode())
            while (notice := api.expect(wire.CHAT, wire.DONE, wire.REFUSED))[0] == wire.CHAT:
                texts |= {each["id"]: each["text"] for each in json.loads(notice[1])}
            done = json.loads(notice[1]) if notice[0] == wire.DONE else {}
            rows = done.get("votes", []) if matter == "votes" else list(texts.values())
            if matter == "attendance":
                table = api.ask(wire.GET_ATTENDANCE, wire.ATTENDANCE).decode(errors="replace")
                rows = [row.get("id") for row in csv.DictReader(table.splitlines())]
        return Answer(name, matter, asked_at, done.get("verdict") == "whole", rows,
                      done.get("as_of", math.inf) / 1000 - self.fastest_clock_s, self.call_began * ("covers" in done))

    def read(self, name: str, rng: random.Random) -> None:
        has_ballots = name in self.chairs and bool(self.questions)
        matter = rng.choice(["chat", "attendance", "votes", "transcript", *["ballots"] * has_ballots])
        if matter == "transcript":
            self.ledger.answers.append(self.read_by_command(name, matter))
        elif matter == "ballots":
            self.ledger.answers.append(self.read_by_command(name, matter, rng.choice(self.questions[-2:])))
        else:
            by_api = rng.random() < 0.5
            self.ledger.answers.append(self.read_by_api(name, matter) if by_api else self.read_by_command(name, matter))

    @contextlib.contextmanager
    def working(self, names: str) -> Iterator[None]:
        over, failures = threading.Event(), []

        def repeat(work: Work, name: str, pause_s: float) -> None:
            rng = random.Random(f"{self.r.seed} {name} {work.__name__}")
            while not over.wait(rng.uniform(0, pause_s)):
                try:
                    work(name, rng)
                except (OSError, subprocess.TimeoutExpired):
                    pass
                except Exception as error:
                    failures.append(error)

        jobs = [(self.say, names, 3), (self.vote, names, 3), (self.read, names, 1), (self.chair, self.chairs, 2),
                (self.caption, self.chairs[-1], 2), (self.vote_as_caller, names, 8)]
        threads = [threading.Thread(target=repeat, args=(work, name, pause_s))
                   for work, who, pause_s in jobs for name in who]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            over.set()
            for thread in threads:
                thread.join()
        if failures:
            raise failures[0]

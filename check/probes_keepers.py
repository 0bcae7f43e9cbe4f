"""Probes of docs/keepers.md: drawn faults against the oracle, and how long the keepers take."""
import contextlib
import itertools
import math
import pickle
import random
import shutil
import signal
import statistics
import subprocess
import time
from pathlib import Path

import disk
from basics import sh
from ledger_clients import Clients
from network import Network
from probes_disks import cut_power, with_disks
from room import Room, given, need, probe, soon
from storm import add_load

DAY_S = 86400


class Days:
    """Calls of five or eight, with faults that are aimed at the keepers. Even seeds have wrong clocks."""

    def __init__(self, r: Room) -> None:
        self.r, self.rng, self.clients = r, random.Random(r.seed), Clients(r, "ab")
        self.names = "abcdefgh"[:self.rng.choice([5, 8])]
        self.keepers, self.starts = list(self.names[:5]), 0
        self.clients.fastest_clock_s = 600 * (r.seed % 2 == 0)
        r.environment["TZ"] = "UTC"
        with_disks(r, self.names)
        r.convene(self.names)
        r["a"].must("chair", "appoint", "b")
        r["a"].must("chair", "captioner", "b")
        for name in self.names[2:]:
            r["a"].must("chair", "admit", name)
        self.clients.runs = {name: (r[name].id(), 0) for name in self.names}
        r.lose(2)
        add_load(r, self.names)

    def note(self, *words: object) -> None:
        with open("story.txt", "a") as story:
            print(f"{self.clients.now():.2f}", *words, file=story)

    def wait(self, least: float, most: float) -> None:
        time.sleep(self.rng.uniform(least, most))

    def some(self, most: int) -> list[str]:
        """Three times in four they are keepers."""
        among = self.keepers if self.rng.random() < 0.75 else list(self.names)
        return self.rng.sample(among, self.rng.randint(1, min(most, len(among))))

    def stop(self, *names: str) -> None:
        self.note("power cut", *names)
        for name in names:
            self.clients.runs.pop(name, None)
        cut_power(self.r, *names)

    def start(self, *names: str) -> None:
        for name in names:
            wrong = self.clients.fastest_clock_s
            self.r.set_clock(name, self.clients.days_s + self.rng.choice([0, self.rng.uniform(-wrong, wrong)]))
            self.note("start", name, self.r.machines[name]["MACHINE_AHEAD_US"])
            self.r.start(name, *(["host"] if name == "a" else ["join", self.r.invitation]))
            self.starts += 1
            self.clients.runs[name] = self.r[name].id(), self.starts

    def crash(self) -> None:
        self.stop(*(names := self.some(5)))
        self.wait(0, 5)
        self.start(*names)

    def pause(self) -> None:
        self.note("pause", *(names := self.some(3)))
        self.r.send(signal.SIGSTOP, *names)
        self.wait(0.5, 9)
        self.r.send(signal.SIGCONT, *names)

    def cut(self) -> None:
        self.note("cut", *(names := self.some(3)))
        with self.r.cut(names):
            self.wait(1, 7)
            self.rng.choice([self.crash, self.pause, self.change_folder, lambda: None])()
            self.wait(1, 5)

    def cut_one_way(self) -> None:
        name, way = self.some(1)[0], self.rng.choice(["saddr", "daddr"])
        self.note("cut one way", name, way)
        heal = self.r.drop(f"ip {way} {self.r[name].ip}")
        self.wait(3, 8)
        heal()

    def change_folder(self) -> None:
        """Old and copied ones keep their times. An emptied one keeps its keys."""
        name, how = self.some(1)[0], self.rng.choice(["old", "old", "copied", "emptied", "new"])
        how = "emptied" if how == "new" and name in self.clients.chairs else how
        self.note(how, name)
        if how == "old":
            self.r.send(signal.SIGSTOP, name)
            sh(f"cp -a {name} {name}.copy")
            self.r.send(signal.SIGCONT, name)
            self.wait(2, 6)
        self.stop(name)
        if how == "copied":
            sh(f"cp -a {name} {name}.copy")
        if how == "emptied":
            sh(f"cd {name}/store && rm -f *.log *.history* *.mark *.stamp*")
        else:
            shutil.rmtree(name)
        if how in ("old", "copied"):
            Path(f"{name}.copy").rename(name)
        disk.settle(name)
        self.start(name)

    def night(self) -> None:
        """They go one by one. On the next day some are early."""
        for name in self.rng.sample(self.names, len(self.names)):
            if self.rng.random() < 0.6:
                self.note("leave", name)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.r[name].run("leave", patience=5)
            self.stop(name)
            self.wait(0.2, 3)
        self.clients.days_s += DAY_S
        self.clients.call_began = self.clients.now()
        for name in self.rng.sample(self.names, len(self.names)):
            self.start(name)
            self.wait(0, 3)

    def play(self) -> None:
        faults = [self.crash, self.pause, self.cut, self.cut, self.change_folder] * 2 + [self.cut_one_way, self.night]
        for fault in self.rng.sample(faults, len(faults)):
            self.wait(1, 5)
            with contextlib.suppress(OSError):
                self.keepers = [each["name"] for each in self.r.view("a").get("keepers", ())] or self.keepers
            self.keepers = sorted(set(self.keepers) & set(self.names)) or list(self.names)
            self.note("keepers", *self.keepers)
            fault()


@probe
def keepers_oracle(r: Room) -> None:
    days = Days(r)
    clients, ledger = days.clients, days.clients.ledger
    with clients.working(days.names):
        days.play()
        time.sleep(5)
    is_whole = lambda: all((answer := clients.read_by_command(name, "chat")).is_whole and answer.whole_to == math.inf
                           for name in days.names)
    has_healed = soon(is_whole, 45)
    for question in clients.questions * bool(has_healed):
        r["a"].run("chair", "close-vote", question)
        ledger.final_ballots += [answer for name in clients.chairs
                                 if (answer := clients.read_by_command(name, "ballots", question)).is_whole]
    for name in days.names * bool(has_healed):
        ledger.answers += [clients.read_by_command(name, matter) for matter in ("chat", "attendance", "votes")]
    Path("ledger.pickle").write_bytes(pickle.dumps(ledger))
    saved = [write for write in ledger.writes if write.saved_at < math.inf]
    whole = [answer for answer in ledger.answers if answer.is_whole]
    print(f"  {len(days.names)} nodes; {len(saved)} of {len(ledger.writes)} writes confirmed, "
          f"{sum(bool(write.question) for write in saved)} of them ballots, "
          f"{sum(write.run < 0 for write in saved)} by callers, and "
          f"{sum(write.matter == 'transcript' for write in saved)} captions; "
          f"{sum(answer.matter == 'transcript' for answer in whole)} whole transcripts; "
          f"{len(whole)} of {len(ledger.answers)} answers whole, "
          f"{sum(answer.whole_to < math.inf for answer in whole)} of them up to a call's end; "
          f"{len(ledger.final_ballots)} results of {len(clients.questions)} votes")
    Path("breaches.txt").write_text("\n".join(breaches := list(ledger.breaches())))
    for write in ledger.writes:
        write.saved_at += math.inf if write.saved_at > ledger.closes_begun.get(write.question, math.inf) else 0
    others = list(ledger.breaches())
    need(not breaches, f"{len(breaches)} breaches, {len(others)} of them of no ballot that raced its close; healed: "
                       f"{has_healed}. Such as: {(others or breaches)[:1]}")
    need(has_healed, f"all are back, and a says: {r['a'].run('chat').stderr.strip()}")
    given(len(saved) >= 50 and len(whole) >= 50 and ledger.final_ballots, "too little was confirmed")


@probe
def carry_on(r: Room) -> None:
    """The chair leaves first, and is then alone. The others come back after it has carried on."""
    r.convene("abcde")
    question = r["a"].must("chair", "ask", "Move the depot?", "Yes", "No")
    time.sleep(3)
    r["a"].leave()
    r["b"].must("chat", "Saved without the chair")
    r["b"].must("vote", "No")
    for name in "bcde":
        r[name].leave()
    r.start("a", "host")
    need(r["a"].run("chat").returncode == 3 and not r["a"].casts("Yes"), "a lone chair passes for a majority")
    need(not r.chair("a", "close-vote") and r.chair("a", "mute", "--all"), "a close works, or an order does not")
    r["a"].must("chair", "carry-on")
    need(soon(lambda: r["a"].vote(question).get("own", {}).get("state") == "counted"), "its ballot stays pending")
    for name in "bcde":
        r.start(name, "join")
    need(soon(lambda: all(r[name].vote(question).get("counts") == [1, 1] for name in "abcde"), 30), "a ballot is lost")
    for name in "abcde":
        code, chat, note = r[name].run("chat")
        need(not code and "Saved without" in chat and "carried on" in note, f"{name}: {code}, {chat!r}, {note!r}")


def time_the_keepers(r: Room, size: int) -> None:
    """During a call, 25 ms apart and with 1% loss. The limits are those of a median."""
    names = [f"n{number}" for number in range(size)]
    Network(r).paths(100, 25, 0.01)
    r.convene(names)
    add_load(r, names)
    r["n0"].must("chair", "ask", "Move the depot?")
    time.sleep(8)
    rng, medians = random.Random(r.seed), {}
    choices = {name: itertools.cycle(["yes", "no"]) for name in names}
    for what, limit_s in (("chat Hello", 1), ("vote CHOICE", 1), ("chat", 2), ("attendance", 2), ("vote", 2)):
        times = []
        for name in rng.sample(names * 5, 25):
            words = [next(choices[name]) if word == "CHOICE" else word for word in what.split()]
            began = time.monotonic()
            code, _, errors = r[name].run(*words)
            times.append(time.monotonic() - began)
            need(code == 0, f"{name}: {words} exits {code}: {errors}")
            time.sleep(rng.uniform(0, 0.3))
        medians[what] = statistics.median(times) / limit_s
        print(f"  among {size}, `{what}`: median {statistics.median(times):.2f} s, longest {max(times):.2f} s, "
              f"{sum(each >= limit_s for each in times)} of 25 over {limit_s} s")
    need(max(medians.values()) < 1, f"as shares of their limits: {medians}")


@probe
def keepers_time(r: Room) -> None:
    time_the_keepers(r, 5)


@probe
def keepers_time_40(r: Room) -> None:
    time_the_keepers(r, 40)

"""Probes of what the attendance says after crashes."""
import calendar
import random
import shutil
import time
from dataclasses import dataclass

from probes_history import rush
from room import Room, given, need, probe, soon
from storm import cut_off
from voices import Speaker

# By how many seconds the time of each kind of end may follow the true one. Times are printed in whole seconds.
LATE_BY = {"left": (-3, 3), "last heard": (-6, 32), "roughly": (-6, float("inf")), "or later": (float("-inf"), 2)}


@dataclass
class Run:
    name: str
    began: float
    ended: float = 0


def moment(text: str) -> int:
    return calendar.timegm(time.strptime(text, "%Y-%m-%dT%H:%M:%SZ"))


def first_end(r: Room, name: str, crashed: float) -> tuple[str, float]:
    """How that person's first visit ended according to a, and how many seconds after the crash."""
    row = min((row for row in r.visits("a") if row["name"] == name), key=lambda row: row["arrived"])
    left = moment(row["left"]) if row["left"] else crashed
    return row["end"], round(left - crashed)


@probe
def heir_of_an_address(r: Room) -> None:
    """Long after c has crashed, three newcomers in turn start at its address."""
    r.gather("bcd")
    crashed = time.time()
    r.stop("c")
    time.sleep(50)
    for _ in range(3):
        shutil.rmtree("c")
        r.start("c", "join", r.invitation)
        time.sleep(35)
        r.stop("c")
    end, late = first_end(r, "c", crashed)
    need(end == "last heard" and late <= 30, f"c is `{end}` {late} s after its crash")


@probe
def old_folder_after_a_blackout(r: Room) -> None:
    """A speaker crashes, and 40 s later all do. At first only old folders come back."""
    r.gather("bc")
    Speaker(r, "c")
    for name in "ac":
        r.back_up(name)
    time.sleep(30)
    crashed = time.time()
    r.restore("c")
    time.sleep(40)
    r.stop("b")
    r.restore("a")
    r.start("a", "host")
    r.start("c", "join")
    given(soon(lambda: first_end(r, "c", crashed)[1] < 0, 20), "c does not tell of its last run")
    need(first_end(r, "c", crashed)[0] == "or later", "the time in an old folder passes for the end")
    r.start("b", "join")
    need(soon(lambda: -13 <= first_end(r, "c", crashed)[1] <= 0, 20), "b does not correct it")


@probe
def silent_host(r: Room) -> None:
    """Guests visit b just as it is cut off, and then it crashes. Their visits are pending until it is back."""
    r.gather("bc")
    with cut_off(r, "b"), r.link("b") as link:
        visitors = rush(link, 1)
        time.sleep(2)
        need(r.run("b", "attendance")[0] == 3, "the side with no majority calls its attendance whole")
        r.stop("b")
    need(r["a"].run("attendance")[::2] == (0, ""), "a crashed member keeps the majority from a plain attendance")
    r.start("b", "join")
    need(soon(lambda: visitors <= {row["id"] for row in r["a"].table("attendance")}, 20), "its visits do not come")


def crash_at_random(r: Room, names: str) -> list[Run]:
    """For 170 s nodes crash, alone or all at once, or leave. They come back with own, old or empty folders."""
    draws, began = random.Random(r.seed), time.time()
    runs = [Run(name, began) for name in names]

    def end(name: str, leaves: bool = False) -> None:
        next(run for run in reversed(runs) if run.name == name).ended = time.time()
        if leaves:
            r.run(name, "leave")
        r.stop(name)

    def come_back(name: str) -> None:
        draw = draws.random()
        if draw < (0.3 if name == "a" else 0.45):
            shutil.rmtree(name)
        if draw < 0.3:
            shutil.copytree(f"{name}.old", name)
        runs.append(Run(name, time.time()))
        r.start(name, *(["host"] if name == "a" else ["join", r.invitation]))

    r.gather(names[1:])
    for name in names:
        r.back_up(name)
    time.sleep(15)
    while time.time() < began + 170:
        draw, up, down = draws.random(), sorted(r.nodes), sorted(set(names) - set(r.nodes))
        if draw < 0.12 and len(up) > 2:
            for name in up:
                end(name)
            time.sleep(draws.uniform(2, 10))
            for name in draws.sample(names, 4):
                come_back(name)
        elif (draw < 0.6 and len(up) > 2) or not down:
            end(draws.choice(up), leaves=draws.random() >= 0.8)
        else:
            come_back(draws.choice(down))
        time.sleep(draws.choice((4, 5, 8, 15, 35)))
    for name in sorted(set(names) - set(r.nodes)):
        come_back(name)
    return runs


@probe
def drawn_crashes(r: Room) -> None:
    """Each end's time is held against what its kind promises."""
    runs = crash_at_random(r, "abcdef")
    time.sleep(50)
    rows = r.visits("a")
    need(all(r.visits(name) == rows for name in "bcdef"), "they end with different attendances")
    unlisted = list(runs)
    for row in rows:
        own = [run for run in runs if run.name == row["name"].split()[0]]
        run = min(own, key=lambda run: abs(run.began - moment(row["arrived"])))
        need(run in unlisted, f"{run} has two rows")
        unlisted.remove(run)
        need(bool(row["end"]) == bool(run.ended), f"{run} has the end `{row['end']}`")
        if row["end"] in LATE_BY:
            least, most = LATE_BY[row["end"]]
            late = round(moment(row["left"]) - run.ended)
            need(least <= late <= most, f"{run.name} is `{row['end']}` {late} s after it went")

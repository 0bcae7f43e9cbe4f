"""Probes of what the attendance says after crashes."""
import calendar
import shutil
import time
from pathlib import Path

from probes_history import rush
from room import Room, given, need, probe, soon
from storm import cut_off
from voices import Speaker


def first_end(r: Room, name: str, crashed: float) -> tuple[str, float]:
    """How that person's first visit ended according to a, and how many seconds after the crash."""
    row = min((row for row in r.visits("a") if row["name"] == name), key=lambda row: row["arrived"])
    left = calendar.timegm(time.strptime(row["left"], "%Y-%m-%dT%H:%M:%SZ")) if row["left"] else crashed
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
    """Guests visit b just as it is cut off, and then it crashes."""
    r.gather("bc")
    host = next(person["id"][:8] for person in r.view("a")["people"] if person["name"] == "b")

    def names_the_host() -> bool:
        with Path("warned.txt").open("w") as warnings:
            r.spawn("a", "attendance", stderr=warnings).wait(30)
        return host in Path("warned.txt").read_text()

    need(not names_the_host(), "a host is named while it is there")
    with cut_off(r, "b"), r.link("b") as link:
        visitors = rush(link, 1)
        time.sleep(2)
        r.stop("b")
    need(soon(names_the_host, 30), "nothing says that visits may be missing")
    r.start("b", "join")
    need(soon(lambda: visitors <= {row["id"] for row in r.visits("a")}, 20), "its visits do not come")
    need(soon(lambda: not names_the_host()), "it is still named once it has brought them")

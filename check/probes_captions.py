"""Probes of docs/captions.md."""
import itertools
import random
import re
import signal
import time

from room import Room, given, need, probe, soon
from storm import NAMES, Storm, cut_off


def writes(r: Room, name: str, text: str) -> bool:
    with r.link(name) as link:
        return link.act({"do": "caption", "text": f"<{text}>", "speaker": "Ada", "done": True}) == "done"


def transcript(r: Room, name: str) -> list[str]:
    """A line that is marked as in doubt begins with a question mark."""
    return ["?" * bool(mark) + text for mark, text in re.findall(r"(\[Perhaps.*)?<(.*)>", r.run(name, "transcript")[1])]


def all_have(r: Room, names: str, lines: list[str], complaint: str) -> None:
    def wrong() -> dict[str, object]:
        return {name: sorted(set(got) ^ set(lines)) or got for name in names if (got := transcript(r, name)) != lines}

    need(soon(lambda: not wrong(), 40), f"{complaint}: {wrong()}")


@probe
def caption_storm(r: Room) -> None:
    """The captioner writes a line a second through the faults, its own too. Everybody else tries to."""
    storm, numbers = Storm(r), itertools.count()
    given(r.chair("a", "captioner", "b"), "captioner")
    taken: list[str] = []

    def work(name: str, _: random.Random) -> None:
        text = f"{name} {next(numbers):06}"
        if writes(r, name, text):
            need(name == "b", f"a caption of {name} is taken")
            taken.append(text)
        time.sleep(1)

    storm.rage(work)
    time.sleep(5)
    seen = sorted({line for name in NAMES for line in transcript(r, name)})
    given(len(seen) >= 30, f"only {len(seen)} lines were written")
    need(all(line.startswith("b ") for line in seen), "a transcript has somebody else's line")
    print(f"  {len(taken)} lines taken, of which {len(set(taken) - set(seen))} are in no transcript")
    kept = "".join(name for name in NAMES if name not in storm.wiped)
    all_have(r, kept, seen, "transcripts lack lines, repeat them or have them out of order")


@probe
def caption_restart(r: Room) -> None:
    """One member is cut off while the captioner writes, crashes, comes back with an old folder and writes on."""
    r.gather("bcd")
    given(r.chair("a", "captioner", "b") and soon(lambda: writes(r, "b", "one")), "captioner")
    r.back_up("b")
    before, after = ([f"{run} {number:02}" for number in range(40)] for run in ("before", "after"))
    with cut_off(r, "d"):
        given(all(soon(lambda: writes(r, "b", line)) for line in before), "captions")
        all_have(r, "ac", ["one", *before], "before the crash")
        r.restore("b")
        r.start("b", "join")
        given(all(soon(lambda: writes(r, "b", line)) for line in after), "captions")
        time.sleep(3)
    all_have(r, "abcd", ["one", *before, *after], "after 80 lines were missed")
    r.stop("c")
    all_have(r, "c", ["one", *before, *after], "with no running node")


@probe
def caption_handover(r: Room) -> None:
    """The captioner is replaced, and the next is removed. Somebody waits at the door."""
    r.gather("bcd")
    given(r.chair("a", "door", "waiting-room") and r.chair("a", "captioner", "b"), "orders")
    r.start("e", "join", r.invitation)
    given(r.stands("e", "waiting") and soon(lambda: writes(r, "b", "one")), "caption")
    all_have(r, "abcd", ["one"], "at first")
    with cut_off(r, "b"):
        given(r.chair("a", "captioner", "c") and soon(lambda: writes(r, "c", "two")), "the next captioner")
        time.sleep(6)
        lines = ["one", "two"] + ["?replaced"] * writes(r, "b", "replaced")
    time.sleep(6)
    all_have(r, "acd", lines, "after a replaced captioner wrote beyond a cut")
    r.nodes["c"].send_signal(signal.SIGSTOP)
    given(r.chair("a", "remove", "c"), "remove")
    r.nodes["c"].send_signal(signal.SIGCONT)
    writes(r, "c", "removed")
    time.sleep(4)
    all_have(r, "ad", lines, "after a removed captioner wrote")
    need(not transcript(r, "e"), "the waiting room gets captions")

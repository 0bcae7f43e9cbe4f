"""A probe of "Record a meeting" in docs/usage.md: a recording exits 0 only with all that anybody heard."""
import contextlib
import signal
import time
from collections.abc import Callable, Iterator

from basics import text_of
from room import Room, given, need, probe, soon
from voices import Guest, Listener, Speaker, seconds_of_sound


class Stories:
    """In each, a records. Somebody talks, with a microphone that is on only for that, and d listens."""

    def __init__(self, r: Room) -> None:
        self.r, self.witness = r, Listener(r, "d")

    def talk(self, name: str = "c", as_caller: bool = False) -> None:
        began = time.monotonic()
        voice: Guest | Speaker = Guest(self.r, name, "Caller") if as_caller else Speaker(self.r, name)
        given(soon(lambda: self.witness.count(voice.id, began) >= 100, 30), "the witness hears nothing")
        voice.over.set()
        time.sleep(0.5)

    @contextlib.contextmanager
    def beyond_a_cut(self, names: str = "cd") -> Iterator[None]:
        with self.r.cut(names):
            time.sleep(0.5)
            yield

    def ordinary(self) -> None:
        self.talk()

    def ordinary_with_a_crash_afterwards(self) -> None:
        self.talk()
        time.sleep(3)
        self.r.stop("c")

    def ordinary_with_a_closed_lid(self) -> None:
        self.r.send(signal.SIGSTOP, "e")
        self.talk()

    def ordinary_with_a_leaver(self) -> None:
        self.talk()
        self.r["c"].leave()

    def cut(self) -> None:
        with self.beyond_a_cut():
            self.talk()

    def cut_and_restart(self) -> None:
        with self.beyond_a_cut():
            self.talk()
            self.r.stop("c")
            self.r.start("c", "join")

    def cut_and_both_restart(self) -> None:
        with self.beyond_a_cut():
            self.talk()
            self.r.stop(*"cd")
        for name in "cd":
            self.r.start(name, "join")

    def cut_and_leave(self) -> None:
        with self.beyond_a_cut():
            self.talk()
            self.r["c"].leave()

    def cut_and_a_caller(self) -> None:
        with self.beyond_a_cut():
            self.talk(as_caller=True)

    def cut_and_a_newcomer(self) -> None:
        invitation = self.r["d"].invite()
        with self.beyond_a_cut("df"):
            self.r.start("f", "join", invitation).wait_for("admitted")
            self.talk("f")
            self.r.stop("f")

    def deaf_recorder(self) -> None:
        heal = self.r.drop(f"ip daddr {self.r['a'].ip}")
        self.talk()
        heal()

    def paused_recorder_and_a_crash(self) -> None:
        self.r.send(signal.SIGSTOP, "a")
        self.talk()
        self.r.stop("c")
        self.r.send(signal.SIGCONT, "a")


def record(r: Room, stories: Stories, story: Callable[[], None]) -> str | None:
    """Returns what is wrong."""
    name = story.__name__
    recorder = r["a"].spawn(f"{name}.txt", "record", f"{name}.mp4", "--height", "360")
    given(soon(lambda: r.view("c").get("recording")), "nothing is recorded")
    time.sleep(2)
    began = time.monotonic()
    story()
    time.sleep(6)
    recorder.send_signal(signal.SIGINT)
    code, kept = recorder.wait(60), seconds_of_sound(f"{name}.mp4")
    heard = sum(at >= began for at, _, _ in stories.witness.heard) / 50
    print(f"  {name}: exit {code}, with {kept} s of {heard}: {text_of(f'{name}.txt').splitlines()[-2]}", flush=True)
    if code == 0 and kept < heard - 0.5:
        return f"{name} exits 0 with {kept} s of {heard}"
    return f"{name} exits {code}" if code and name.startswith("ordinary") else None


def play(r: Room, prefixes: tuple[str, ...]) -> None:
    r.convene("abcde", "--deadline-ms", "1000")
    stories, wrong = Stories(r), []
    for name in [each for each in vars(Stories) if each.startswith(prefixes)]:
        r.send(signal.SIGCONT, *r.nodes)
        for member in set("abcde") - set(r.nodes):
            r.start(member, "join")
        r.meet("abcde")
        time.sleep(3)
        wrong.append(record(r, stories, getattr(stories, name)))
    need(not any(wrong), "; ".join(filter(None, wrong)))


@probe
def recorded_speech(r: Room) -> None:
    play(r, ("ordinary", "deaf", "paused"))


@probe
def recorded_speech_cut(r: Room) -> None:
    play(r, ("cut",))

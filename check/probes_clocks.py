"""Probes of wall clocks that are wrong."""
import re
import signal
import time

from probes_captions import transcript, writes
from room import Room, given, need, probe, soon
from wire import S

HOUR = 3600 * S


@probe
def clock_orders(r):
    """A deputy's clock is two days fast, and then two days slow. Whoever gives the later order must win."""
    r.gather("bcd")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    for hours in (48, -48):
        r.stop("b")
        r.machine("b", ahead_us=hours * HOUR)
        r.start("b", "join")
        given(r.stands("b", "admitted"), "no restart")
        for turn, chair in enumerate("baba"):
            title = f"turn {turn} at {hours} hours"
            need(r.chair(chair, "title", title), f"{chair} can give no order while b's clock is {hours} hours ahead")
            need(soon(lambda: all(r.view(name)["title"] == title for name in "abcd")), f"the later order, '{title}', does not win everywhere")


@probe
def clock_removal(r):
    """A deputy's date is a month ahead for one order. Days later, with every clock right, a removal must still win over an older admit."""
    r.gather("bcd")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")

    def deputy_orders(hours, *orders):
        r.stop("b")
        r.machine("b", ahead_us=hours * HOUR)
        r.start("b", "join")
        given(r.stands("b", "admitted") and soon(lambda: "d" in r.flagged("b", "name")) and all(r.chair("b", *order) for order in orders), "orders")
        time.sleep(1)

    deputy_orders(30 * 24, ("unmute", "--all"))
    r.stop("a", how=signal.SIGINT)
    deputy_orders(0, ("mute", "--all"), ("unmute", "--all"), ("admit", "d"))
    removed = next(person["id"] for person in r.view("b")["people"] if person["name"] == "d")
    r.stop(*"bcd", how=signal.SIGINT)
    r.start("a", "host")
    given(soon(lambda: r.view("a")["standing"] == "admitted", 30), "no restart")
    with r.link("a") as link:
        given(link.act({"do": "remove", "who": removed}) == "done", "remove")
    for name in "bcd":
        r.start(name, "join")
    given(r.stands("c", "admitted"), "no restart")
    time.sleep(3)
    need(r.stands("d", "removed") and "d" not in r.flagged("c", "name"), "the removal loses to the earlier order")


@probe
def clock_chat(r):
    """Clocks are two hours or two days off, either way. Each message answers the one before it."""
    for name, hours in zip("bcd", (2, -48, 48)):
        r.machine(name, ahead_us=hours * HOUR)
    r.gather("bcd")
    said = []
    for name in "dcbadc":
        said.append(f"message {len(said)}")
        need(r.run(name, "chat", said[-1])[0] == 0, f"{name}'s message is not confirmed")
        need(soon(lambda: all(r.chat(other) == said for other in "abcd")), f"after {name}'s message, not everybody has the chat in its order")
    for name in "dcb":
        given(r.run(name, "hand")[0] == 0, "hand")
        time.sleep(1)
    hands = lambda view: [{person["id"]: person["name"] for person in view["people"]}.get(who) for who in view["hands"]]
    need(soon(lambda: all(hands(r.view(name)) == list("dcb") for name in "abcd")), f"hands are listed as {hands(r.view('a'))}, not as raised")
    need(r.chair("a", "lower-hand", "--all") and soon(lambda: not any(r.view(name)["hands"] for name in "abcd")), "hands are not lowered")


@probe
def caption_days(r: Room) -> None:
    """A deputy names two captioners in turn, and is dismissed. The next day's call has a newcomer."""
    r.gather("bcd")
    given(r.chair("a", "appoint", "b") and soon(lambda: r.view("b")["chair"]), "appoint")
    first = [f"{name} {turn}" for turn in range(20) for name in "cd"]
    for line in first:
        given(r.chair("b", "captioner", line[0]) and soon(lambda: writes(r, line[0], line)), "caption")
    given(soon(lambda: transcript(r, "a") == first) and r.chair("a", "dismiss", "b"), "dismiss")
    r.stop(*"abcd", how=signal.SIGTERM)
    for name in "ade":
        r.machine(name, ahead_us=24 * HOUR)
        r.start(name, *(["host"] if name == "a" else ["join", r.invitation]))
    given(soon(lambda: writes(r, "d", "today"), 30), "caption")

    def has_both(name: str) -> bool:
        every = re.findall(r"<(.*)>", r.run(name, "transcript", "--all")[1])
        return transcript(r, name) == ["today"] and every == [*first, "today"]

    need(soon(lambda: transcript(r, "e") == ["today"], 40), "a newcomer lacks today's line")
    need("<c 0>" not in r.run("e", "transcript", "--all")[1], "a newcomer whom no chair has admitted gets an earlier call")
    given(r.chair("a", "admit", "e"), "admit")
    need(soon(lambda: all(map(has_both, "ade")), 40), "a transcript lacks lines, or mixes up two calls")
    r.stop("e", how=signal.SIGTERM)
    need(has_both("e"), "with no running node a transcript lacks lines, or mixes up two calls")

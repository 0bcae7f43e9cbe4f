"""Probes of docs/votes.md."""
import collections
import csv
import json
import random
import shutil
import signal
import time
from typing import Any, NamedTuple

import wire
from probes_disks import come_back, cut_power, with_disks
from room import Room, given, need, probe, soon
from storm import NAMES, Storm, cut_off

CHOICES = ["north", "south", "east", "west", "port", "hill", "ford", "town"]


class Ballot(NamedTuple):
    node: str
    at: float
    choice: str
    confirmed: bool


def ask(r: Room, text: str = "Where to?", choices: list[str] = CHOICES) -> str:
    with r.link("a") as link:
        action = json.dumps({"do": "ask", "text": text, "choices": choices})
        question = json.loads(link.ask(wire.ACT, wire.DONE, action.encode()))["id"]
    given(soon(lambda: all(shown(r, name, question) for name in r.nodes)), "the question does not arrive")
    return question


def shown(r: Room, name: str, question: str) -> dict[str, Any]:
    with r.link(name) as link:
        link.send(wire.ACT, b'{"do": "votes"}')
        kind, fields = link.expect(wire.DONE, wire.REFUSED)
    votes = json.loads(fields)["votes"] if kind == wire.DONE else []
    return next((vote for vote in votes if vote["id"] == question), {})


def casts(r: Room, name: str, choice: str) -> bool:
    return r.run(name, "vote", choice)[0] == 0


def keep_a_majority(r: Room, chairs: str) -> None:
    """Waits for five keepers, among whom these two are a majority."""
    keepers = lambda: {keeper["name"] for keeper in r.view("a").get("keepers", ())}
    given(soon(lambda: len(keepers()) == 5 and keepers() >= set(chairs), 20), f"the keepers are {keepers()}")
    time.sleep(2)


def all_count(r: Room, names: str, question: str, choices: list[str], complaint: str) -> None:
    counts = [choices.count(choice) for choice in CHOICES]
    wrong = lambda: {name: got for name in names if (got := shown(r, name, question).get("counts")) != counts}
    need(soon(lambda: not wrong(), 45), f"{complaint}: {wrong()} for {counts}")


def may_count(ballots: list[Ballot]) -> set[str | None]:
    """The last that was confirmed, and any later one that was pending or got no answer."""
    allowed: set[str | None] = {None}
    for ballot in ballots:
        if ballot.confirmed:
            allowed.clear()
        allowed.add(ballot.choice)
    return allowed


@probe
def vote_storm(r: Room) -> None:
    """All keep changing their votes on four questions through the faults. Then all lose power."""
    storm = Storm(r)
    questions = [ask(r, f"Question {number}") for number in range(4)]
    cast: dict[tuple[str, str], list[Ballot]] = collections.defaultdict(list)

    def work(name: str, rng: random.Random) -> None:
        with r.link(name) as link:
            voter = link.expect(wire.WELCOME)[1][2:34].hex()
            question, choice = rng.choice(questions), rng.choice(CHOICES)
            (ballots := cast[question, voter]).append(Ballot(name, time.monotonic(), choice, False))
            link.send(wire.ACT, json.dumps({"do": "vote", "question": question, "choice": choice}).encode())
            kind, answer = link.expect(wire.DONE, wire.REFUSED)
        if kind == wire.DONE:
            ballots[-1] = ballots[-1]._replace(confirmed="pending" not in json.loads(answer))
            time.sleep(rng.uniform(0, 7))
        elif b"not saved" not in answer:
            ballots.pop()

    storm.rage(work)
    confirmed = sum(ballot.confirmed for ballots in cast.values() for ballot in ballots)
    given(confirmed >= 50, f"only {confirmed} ballots were confirmed")
    for question in questions:
        given(soon(lambda: r.chair("a", "close-vote", question)), "close")
    storm.power_cut(NAMES)
    storm.meet_again()
    need(soon(lambda: all(r.view(name).get("votes_complete") for name in NAMES), 60), "the votes stay incomplete")
    for question in questions:
        rows = list(csv.DictReader(r.run("a", "chair", "ballots", question)[1].splitlines()))
        counted = {row["id"]: row["choice"] for row in rows if row["counted"] == "yes"}
        need(len(counted) == len(rows), f"somebody is listed twice, or is not counted: {rows}")
        for voter in {voter for _, voter in cast} | set(counted):
            need(counted.get(voter) in may_count(cast[question, voter]),
                 f"{counted.get(voter)} counts after {cast[question, voter]}; folders lost: {storm.wiped}")
        all_count(r, NAMES, question, list(counted.values()), "the results differ")
    print(f"  {confirmed} ballots confirmed")


@probe
def vote_cut(r: Room) -> None:
    """The chair closes the vote while half are cut off. They vote before that, and well after it."""
    r.gather("bcdef")
    given(r.chair("a", "appoint", "b"), "appoint")
    keep_a_majority(r, "ab")
    question = ask(r)
    given(casts(r, "c", "west") and casts(r, "d", "east"), "vote")
    all_count(r, "abcdef", question, ["west", "east"], "before the cut")
    with cut_off(r, "def"):
        given(casts(r, "b", "north"), "vote")
        need(not r["d"].casts("south") and not r["e"].casts("south"), "a ballot is confirmed with no majority")
        given(soon(lambda: r.chair("a", "remove", "c")) and r.chair("a", "close-vote", question), "close")
        time.sleep(8)
        need(not r["e"].casts("port") and not r["f"].casts("port"), "a late ballot is confirmed")
    all_count(r, "abdef", question, ["north", "east"], "after the cut")
    need(soon(lambda: shown(r, "a", question).get("late") == 3), "the ballots that did not count are not kept")
    need(all(shown(r, name, question)["own"]["state"] == "late" for name in "ef"), "one who voted late is not told")
    need("your change came too late" in r.run("d", "vote")[1], "one whose change did not count is not told")
    need("out_of_reach" not in shown(r, "b", question), "a close with a majority is marked as one without")
    need(shown(r, "d", question).get("struck") == 1, "the result does not say that a vote is left out")
    need(not casts(r, "b", "east") and not r.chair("d", "ask", "Mine?"), "a closed vote or a member's question works")


@probe
def vote_closed_twice(r: Room) -> None:
    """Two vote beyond a cut 15 s after the close, and the deputy on their side then closes too, with `--now`."""
    r.gather("bcd")
    given(r.chair("a", "appoint", "c"), "appoint")
    question = ask(r)
    given(casts(r, "a", "north"), "vote")
    all_count(r, "abcd", question, ["north"], "before the cut")
    with cut_off(r, "cd"):
        given(r.chair("a", "close-vote"), "close")
        time.sleep(15)
        need(not r["c"].casts("south") and not r["d"].casts("south"), "a late ballot is confirmed")
        need(not r.chair("c", "close-vote"), "both sides close with a majority")
        given(r.chair("c", "close-vote", "--now"), "the second close")
    both = lambda name: [shown(r, name, question).get(key) for key in ("late", "disputed")]
    need(soon(lambda: all(both(name) == [2, [[1, 2, 0, 0, 0, 0, 0, 0]]] for name in "abcd"), 60), "no dispute is shown")
    all_count(r, "abcd", question, ["north"], "the first result has changed")


@probe
def vote_power(r: Room) -> None:
    """A voter who is cut off loses power as soon as the command has returned. A pending ballot is on its disk."""
    with_disks(r, "b")
    r.gather("bc")
    question = ask(r)
    for choice in CHOICES[:3]:
        with cut_off(r, "b"):
            need(not r["b"].casts(choice), "a ballot is confirmed with no majority")
            cut_power(r, "b")
        come_back(r, "b")
        all_count(r, "abc", question, [choice], "a pending ballot is lost to a power cut")


def forget_ballots(r: Room) -> str:
    """Leaves b stopped, with a folder that lacks its three ballots."""
    r.gather("bcd")
    question = ask(r)
    r.back_up("b")
    for choice in CHOICES[:3]:
        given(casts(r, "b", choice), "vote")
    all_count(r, "abcd", question, ["east"], "before the restart")
    r.restore("b")
    return question


@probe
def vote_old_disk(r: Room) -> None:
    """A voter comes back with an old folder, and votes at once. Another comes with none, and asks at once."""
    question = forget_ballots(r)
    with r.delayed(*"acd"):
        r.start("b", "join")
        given(soon(lambda: casts(r, "b", "port")), "vote")
    all_count(r, "abcd", question, ["port"], "a ballot cast from an old folder does not replace the earlier one")
    r.stop("d")
    shutil.rmtree("d")
    with r.delayed(*"abc"):
        r.start("d", "join", r.invitation)
        code, said = r.run("d", "vote")
    need(code != 0 or said == r.run("c", "vote")[1], f"a node with an empty folder answers {said!r}")


@probe
def vote_old_alone(r: Room) -> None:
    """As before, but it is cut off as it votes. It may refuse, but a ballot that it takes is the later one."""
    question = forget_ballots(r)
    with cut_off(r, "b"):
        r.start("b", "join")
        is_taken = soon(lambda: r["b"].run("vote", "port").returncode in (0, 3), 20)
    all_count(r, "abcd", question, ["port" if is_taken else "east"], "the later ballot was taken, and is lost")


@probe
def vote_paused(r: Room) -> None:
    """A node that slept through the close is asked for the result as it wakes."""
    r.gather("bcd")
    question = ask(r)
    r.nodes["d"].send_signal(signal.SIGSTOP)
    given(casts(r, "a", "north") and casts(r, "b", "south") and r.chair("a", "close-vote", question), "vote")
    time.sleep(12)
    with r.delayed(*"abc"):
        r.nodes["d"].send_signal(signal.SIGCONT)
        code, said = r.run("d", "vote")
    need(code != 0 or said == r.run("c", "vote")[1], f"it answers {said!r}")


@probe
def vote_words(r: Room) -> None:
    """Choices as people type and paste them. Each counts for the one that is meant, or for none."""
    r.gather("b")
    choices = ["Sí", "Año", "Ano", "Нет"]
    question = ask(r, choices=choices)
    for typed, meant in (("si", "Sí"), ("AÑO", "Año"), ("\ufeffSI\u0301\u00a0", "Sí"), ("ano", "Ano"), ("нет", "Нет")):
        need(casts(r, "b", typed), f"{typed!r} is refused")
        counts = [int(choice == meant) for choice in choices]
        need(soon(lambda: shown(r, "a", question)["counts"] == counts), f"{typed!r} is no vote for {meant}")
    need(not casts(r, "b", "âno"), "a word that fits two choices is taken for one")
    given(r.chair("a", "close-vote", question), "close")
    for one, two in (("1", "2"), ("١", "٢"), ("１", "２")):
        question = ask(r, choices=[two, one])
        if casts(r, "b", "1"):
            need(soon(lambda: shown(r, "a", question)["counts"] == [0, 1]), f"1 is a vote for {two}")
        given(r.chair("a", "close-vote", question), "close")

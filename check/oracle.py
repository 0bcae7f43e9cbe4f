"""Holds what clients sent and got to the guarantees of docs/keepers.md. Times are seconds since 1970, and true."""
import dataclasses
import math
from collections.abc import Iterator
from typing import Any

Vote = dict[str, Any]


@dataclasses.dataclass
class Write:
    node: str
    author: str
    run: int  # -1 for a caller
    text: str  # a message, or a choice
    question: str = ""
    sent_at: float = 0
    saved_at: float = math.inf  # when its client was told so
    matter: str = "chat"  # or transcript, unless it is a ballot


@dataclasses.dataclass
class Answer:
    node: str
    matter: str  # chat, transcript, attendance, votes or ballots
    asked_at: float
    is_whole: bool
    rows: list[Any]  # texts, ids, votes, or the rows of `chair ballots`
    whole_to: float = math.inf  # the moment that it names, unless that is the question's
    covers_from: float = 0
    question: str = ""


@dataclasses.dataclass
class Ledger:
    writes: list[Write] = dataclasses.field(default_factory=list)
    answers: list[Answer] = dataclasses.field(default_factory=list)
    closes: dict[str, float] = dataclasses.field(default_factory=dict)  # when each was first confirmed
    closes_begun: dict[str, float] = dataclasses.field(default_factory=dict)
    final_ballots: list[Answer] = dataclasses.field(default_factory=list)

    def breaches(self) -> Iterator[str]:
        for answer in self.answers + self.final_ballots:
            if answer.is_whole:
                named = min(answer.asked_at, answer.whole_to)
                for lack in self.lacks(answer, named):
                    yield f"{answer.node} gave {answer.matter} as whole up to {named:.2f}, {lack}"
        for answer in self.final_ballots:
            for lack in self.lacks_ballots(answer, math.inf, {"yes"}):
                yield f"{answer.node} has the vote {answer.question} as closed, {lack}"
        yield from self.differing_results()

    def lacks(self, answer: Answer, named: float) -> Iterator[str]:
        saved = [write for write in self.writes if answer.covers_from <= write.sent_at and write.saved_at < named]
        if answer.matter in ("chat", "transcript"):
            shown = set(answer.rows)
            yield from (f"without {write}" for write in saved
                        if not write.question and write.matter == answer.matter and write.text not in shown)
            yield from ["with a line twice"] * (len(shown) < len(answer.rows))
        elif answer.matter == "attendance":
            # No interface confirms a visit. But it began before anything that was written during it.
            for author in {write.author for write in saved}:
                runs = {write.run for write in saved if write.author == author}
                if answer.rows.count(author) < len(runs):
                    yield f"with {answer.rows.count(author)} visits of {author[:8]}, who wrote in {len(runs)}"
        elif answer.matter == "votes":
            votes = {vote["id"]: vote for vote in answer.rows}
            for question in {write.question for write in saved} - {""}:
                voters = {write.author for write in saved if write.question == question}
                if sum((vote := votes.get(question, {})).get("counts", ())) < len(voters):
                    yield f"with {vote} for {question}, on which {len(voters)} had voted"
            yield from (f"with {question} not closed" for question, at in self.closes.items()
                        if at < named and "closed" not in votes.get(question, {}))
        else:
            yield from self.lacks_ballots(answer, named, {"yes", "late"})

    def lacks_ballots(self, answer: Answer, named: float, fates: set[str]) -> Iterator[str]:
        """A voter's choice is the last that was confirmed, or a later one."""
        ballots = [write for write in self.writes if write.question == answer.question]
        for voter in {ballot.author for ballot in ballots if ballot.saved_at < named}:
            own = [ballot for ballot in ballots if ballot.author == voter]
            last = max(ballot.sent_at for ballot in own if ballot.saved_at < named)
            shown = [row["choice"] for row in answer.rows if row["id"] == voter and row["counted"] in fates]
            if not set(shown) & {ballot.text for ballot in own if ballot.sent_at >= last}:
                yield f"with {shown} after {own}"

    def differing_results(self) -> Iterator[str]:
        results: dict[str, set[tuple[int, ...]]] = {}
        for answer in self.answers:
            for vote in answer.rows if answer.matter == "votes" else ():
                if "closed" in vote:
                    shown = [vote["counts"], *vote.get("disputed", ())]
                    results.setdefault(vote["id"], set()).update(map(tuple, shown))
        yield from (f"{question} was closed with {found}" for question, found in results.items() if len(found) > 1)

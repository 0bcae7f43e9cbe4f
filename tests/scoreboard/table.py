"""The table of figures, and what counts as worse than it."""

import csv
import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from runs import OWN_SEED, Figures, Run


@dataclass(frozen=True)
class Column:
    name: str
    more_is_better: bool
    # The least spread, as an amount and as a share of the table's value, for when a few runs happen to agree.
    # These are judgements of what is too small to matter: journal/scoreboard.md has the false alarms that they leave.
    least_amount: float
    least_share: float = 0


COLUMNS = (
    Column("served_pairs", more_is_better=True, least_amount=0.03),
    Column("on_time", more_is_better=True, least_amount=0.005),
    Column("worst_pair", more_is_better=True, least_amount=0.05),
    Column("rate_kbps", more_is_better=True, least_amount=0, least_share=0.1),
    Column("freeze_ms", more_is_better=False, least_amount=150, least_share=0.5),
    Column("cap_breaches", more_is_better=False, least_amount=0, least_share=0.5),
    Column("route_changes", more_is_better=False, least_amount=10, least_share=0.25),
    Column("links_opened", more_is_better=False, least_amount=10, least_share=0.15),
    Column("control_bytes", more_is_better=False, least_amount=0, least_share=0.08),
)
# With fewer runs than this, their standard error says too little.
LEAST_RUNS_OVERALL = 12

Key = tuple[str, str]  # a scenario and a seed
Table = dict[Key, Run]
Pair = tuple[float, float]  # the table's value and the new one, for one scenario and seed


@dataclass(frozen=True)
class Change:
    column: Column
    amount: float
    spread: float

    @property
    def verdict(self) -> str:
        if abs(self.amount) <= self.spread:
            return ""
        return "better" if (self.amount > 0) == self.column.more_is_better else "WORSE"


def read_table(file: Path) -> Table:
    table: Table = {}
    with file.open(newline="") as lines:
        for row in csv.DictReader(lines):
            figures: Figures = {each.name: float(row[each.name]) if row[each.name] else None for each in COLUMNS}
            table[row["scenario"], row["seed"]] = Run(row["held"] == "yes", figures, [])
    return table


def show(value: float | None) -> str:
    if value is None:
        return ""
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.4g}"


def write_table(file: Path, table: Table) -> None:
    with file.open("w", newline="") as lines:
        writer = csv.writer(lines, lineterminator="\n")
        writer.writerow(["scenario", "seed", "held", *(column.name for column in COLUMNS)])
        for name, seed in sorted(table, key=lambda key: (key[0], not key[1].startswith(OWN_SEED), key[1])):
            run = table[name, seed]
            figures = [show(run.figures.get(column.name)) for column in COLUMNS]
            writer.writerow([name, seed, "yes" if run.held else "no", *figures])


def pairs_of(column: Column, old: Table, new: Table, keys: Sequence[Key]) -> list[Pair]:
    """A share that can no longer be measured counts as none: nothing was played."""
    pairs = []
    for key in keys:
        before, after = old[key].figures.get(column.name), new[key].figures.get(column.name)
        if before is not None and (after is not None or column.more_is_better):
            pairs.append((before, after or 0))
    return pairs


def scenario_change(column: Column, old: Table, new: Table, name: str) -> Change | None:
    """The median of the runs' changes, against the range of all its runs in the table."""
    pairs = pairs_of(column, old, new, [key for key in new if key[0] == name and key in old])
    if not pairs:
        return None
    known = [value for key in old if key[0] == name and (value := old[key].figures[column.name]) is not None]
    spread = max(max(known) - min(known), column.least_amount, column.least_share * statistics.median(known))
    return Change(column, statistics.median(after - before for before, after in pairs), spread)


def overall_change(column: Column, old: Table, new: Table) -> Change | None:
    """The mean change of all runs, each as a share of its size, against three standard errors.

    It shows a small cost that is paid everywhere, which each scenario's own spread hides.
    """
    pairs = pairs_of(column, old, new, [key for key in new if key in old])
    if len(pairs) < LEAST_RUNS_OVERALL:
        return None
    is_share = column.least_share == 0
    changes = [(after - before) / (1 if is_share else (after + before) / 2 or 1) for before, after in pairs]
    error = statistics.stdev(changes) / math.sqrt(len(changes))
    least = (column.least_amount if is_share else column.least_share) / 5
    return Change(column, statistics.fmean(changes), max(3 * error, least))


def lowered(old: Table, new: Table) -> list[str]:
    """Each scenario's means that are worse by over a fifth of the least spread.

    That is far finer than a verdict, so that a figure cannot slip by steps which each pass for luck.
    """
    lines = []
    for name in dict.fromkeys(name for name, _ in old):
        for column in COLUMNS:
            if pairs := pairs_of(column, old, new, [key for key in old if key[0] == name]):
                before, after = (statistics.fmean(values) for values in zip(*pairs, strict=True))
                least = max(column.least_amount, column.least_share * before) / 5
                if Change(column, after - before, least).verdict == "WORSE":
                    lines.append(f"`{name}`: {column.name} from {show(before)} to {show(after)}")
    return lines

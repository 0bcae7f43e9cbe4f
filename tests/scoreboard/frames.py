"""frames.py LAB NAME [--open]: the part of a scoreboard scenario that ./dev test holds it to, on its own seed.

No frame may be wrong, late, misordered or missed without a report, and no node may crash. A call that played
nothing would keep all that, so it must also play nearly as much as the table's worst run, and keep its floors.
Those that are listed as open bugs count only with --open.
"""

import sys
from pathlib import Path

from floors import shortfalls
from runs import HERE, listed_scenarios, play
from table import read_table

# A harmless change of timing took an own seed 0.004 under, and another seed 0.06: see journal/scoreboard.md.
ON_TIME_ALLOWANCE = 0.1


def main(lab: str, name: str, *flags: str) -> int:
    run = play(Path(lab), next(each for each in listed_scenarios() if each.name == name))
    rows = [row for key, row in read_table(HERE / "table.csv").items() if key[0] == name]
    floor = min(row.figures["on_time"] or 0 for row in rows) - ON_TIME_ALLOWANCE
    on_time = run.figures.get("on_time") or 0
    short = [f"UNDER A FLOOR: {line}" for line in shortfalls(name, run, with_open="--open" in flags)]
    print(*run.faults, *short, f"on_time is {on_time:.4f}, and must be at least {floor:.4f}.", sep="\n")
    return 1 if run.faults or short or on_time < floor else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

"""Holds one run against its scenario's part of floors.toml."""

import re
import tomllib

from runs import HERE, Run


def shortfalls(name: str, run: Run, with_open: bool) -> list[str]:
    floors = tomllib.loads((HERE / "floors.toml").read_text()).get(name, {})
    breaches = "\n".join(run.breaches)
    figures = run.figures | {
        "played_in_a_breach": min(map(float, re.findall(r"only ([0-9.]+)%", breaches)), default=100) / 100,
        "overrun": max(map(float, re.findall(r"([0-9.]+)% over", breaches)), default=0) / 100,
        "swing": max(map(float, re.findall(r"([0-9.]+)% off", breaches)), default=0) / 100,
    }
    found: list[tuple[str, str]] = []
    for figure, least in floors.get("least", {}).items():
        if (figures.get(figure) or 0) < least:
            found.append((figure, f"is {figures.get(figure)}, under {least}"))
    for figure, most in floors.get("most", {}).items():
        if (figures.get(figure) or 0) > most:
            found.append((figure, f"is {figures[figure]}, over {most}"))
    for promise in sorted(set(re.findall(r"^promise ([34])", breaches, re.M))):
        if int(promise) not in floors.get("may_break", (3, 4)):
            found.append((f"promise {promise}", "is broken"))
    if (may_miss := floors.get("may_miss")) is not None:
        for line in run.missed:
            figure, _, rest = line.partition(" ")
            value = re.search(r" was ([0-9.]+)", rest)
            if not (figure in may_miss and value and may_miss[figure][0] <= float(value[1]) <= may_miss[figure][1]):
                found.append((figure, rest))
    return [f"{what} {words}" for what, words in found if with_open or what not in floors.get("open", ())]

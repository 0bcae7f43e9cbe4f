"""Reads LIST.md, which alone says which checks speak for which promise."""
import re
from pathlib import Path


def promises():
    """Yields (number, words, checks)."""
    for line in Path(__file__).with_name("LIST.md").read_text().splitlines():
        if re.match(r"\| P\d+ \|", line) and line.count("|") == 6:
            cells = [cell.strip() for cell in line.split("|")[1:-1]]
            yield cells[0], cells[1], [f"{tool}:{name}" for tool, names in re.findall(r"([\w-]+): `([^`]+)`", cells[4]) for name in names.split()]


def verdict(checks, results):
    broken = [check for check in checks if results.get(check) == "BROKEN"]
    return ("BROKEN" if broken else "held" if any(results.get(check) == "held" for check in checks) else "no evidence"), broken


def show(results, everything=True):
    """`results` maps such names as seeded:exact to held, BROKEN or no evidence. Returns the numbers of the broken promises."""
    numbers = []
    for number, words, checks in promises():
        outcome, broken = verdict(checks, results)
        if everything or set(checks) & set(results):
            words = words.replace("**", "")
            print(f"{number:5}{outcome:12}{words[:87] + '...' if len(words) > 90 else words}" + f"  [{' '.join(broken)}]" * bool(broken))
        numbers += [number] * bool(broken)
    return numbers

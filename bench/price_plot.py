#!/usr/bin/env python3
"""Draws docs/images/price.svg from the formulas in docs/rates.md."""
import math
from pathlib import Path

from calls.plots import COLOURS, pyplot

GOAL, KNEE, DEADLINE_MS = 0.9, 1.02, 150


def price(load):
    return 0.85 * math.exp((min(load, KNEE) - GOAL) / 0.1) * (1 + max(load - KNEE, 0) / 0.3)


def cost_of_delay(ms):
    return ms / DEADLINE_MS + 8 * math.exp((ms / DEADLINE_MS - 1) / 0.08)


figure, (left, right) = pyplot.subplots(1, 2, figsize=(8, 2.6), sharey=True, layout="constrained")
loads, ages = [n / 200 for n in range(60, 231)], range(20, 141)
left.plot(loads, [price(load) for load in loads], color=COLOURS[0])
left.plot(GOAL, price(GOAL), "o", color=COLOURS[0])
left.annotate("rates are cut to here  ", (GOAL, price(GOAL)), ha="right", va="bottom")
left.set(title="The price of one copy", xlabel="load of the uplink", ylabel="cost, in deadlines", ylim=(0, 4))
right.plot(ages, [cost_of_delay(ms) for ms in ages], color=COLOURS[1])
right.set(title="The cost of delay", xlabel=f"age of a typical frame on arrival, ms of {DEADLINE_MS}")
figure.savefig(Path(__file__).resolve().parent.parent / "docs/images/price.svg", metadata={"Date": None})

#!/usr/bin/env python3
"""Prints a meeting whose two sides meet only through the uplinks of one to three members, the bridges.

Every camera is watched on both sides, so every stream must cross, and the bridges' uplinks are all that it can cross
by. They start with room for two to three times the cameras' full rate. In mid-call they narrow to 1.1-1.35 times, which headers,
signatures, speech and control traffic leave too little of. Odd seeds tell the bridges, and even seeds do not.
"""
import argparse
import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent.parent))
from days.draw import FULL_KBPS, table

CUT_S, NARROWS_S, SETTLED_S, END_S = 7, 20, 25, 42
SIDES = ("mainland", "island")


def draw_network(dice):
    regions = {side: [f"{side}-{n}" for n in range(dice.randint(1, 2))] for side in SIDES}
    names, apart = regions["mainland"] + regions["island"], dice.randint(20, 45)
    rtt = [[4] * len(names) for _ in names]
    for i, a in enumerate(names):
        for j, b in enumerate(names[:i]):
            rtt[i][j] = rtt[j][i] = dice.randint(14, 24) if a[:-2] == b[:-2] else apart + dice.randint(0, 10)
    return regions, dict(regions=names, rtt_ms=rtt, loss=round(dice.uniform(0.005, 0.02), 3), jitter_ms=2)


def group(name, count, regions, up_kbps, access_ms, nat):
    return dict(name=name, count=count, regions={region: 1 for region in regions}, up_kbps=up_kbps, down_kbps=200_000,
                access_ms=access_ms, nat=nat, clock_offset_ms=[-2000, 2000], clock_drift_ppm=[-50, 50])


def draw(seed):
    """Returns the scenario, and the crossing's upload once it has narrowed."""
    dice = random.Random(seed)
    regions, network = draw_network(dice)
    bridges = dice.randint(1, 3)
    cameras = 10 * bridges + dice.randint(2, 8)
    people = dice.randint(max(40, cameras + 14), 60)
    share = dice.uniform(0.3, 0.5)
    islanders, island_cameras = round(people * share), round(cameras * share)
    wide, narrow = (round(cameras * FULL_KBPS * times / bridges) for times in (dice.uniform(2, 3), dice.uniform(1.1, 1.35)))

    groups, sources = [], []
    for side, count, sending in zip(SIDES, (people - bridges - islanders, islanders), (cameras - island_cameras, island_cameras)):
        offices = max(3, count // 4)
        groups += [group(f"{side}-office", offices, regions[side], [50_000, 100_000], [1, 3], "none"),
                   group(f"{side}-cable", count - offices, regions[side], [15_000, 35_000], [4, 8], "cone")]
        sources.append(dict(who=dict(group=[g["name"] for g in groups[-2:]], count=sending), max_kbps=FULL_KBPS,
                            min_kbps=100, fps=30, trace="mixed", talking=1))
    sides = [dict(group=[g["name"] for g in groups if g["name"].startswith(side)]) for side in SIDES]
    groups.append(group("bridge", bridges, regions[dice.choice(SIDES)], wide, [1, 4], "none"))

    events = [{"at_s": CUT_S, "do": "cut", "who": sides[0], "from": sides[1]},
              dict(at_s=NARROWS_S, do="set", who=dict(group="bridge"), up_kbps=narrow, told=seed % 2 == 1)]
    expect = dict(from_s=SETTLED_S, to_s=END_S, at_least=dict(on_time=0.98, speech_on_time=0.98))
    head = dict(name=f"crossing-{seed}", seed=seed, duration_s=END_S, warmup_s=15)
    note = f"# {cameras} cameras, and {bridges} x {narrow} kbit/s to cross by, {'told' if seed % 2 else 'untold'}."
    lists = dict(group=groups, camera=sources, event=events, expect=[expect])
    tables = [table(f"[[{kind}]]", item) for kind, items in lists.items() for item in items]
    return "\n\n".join([table(note, head), table("[network]", network), *tables]) + "\n", narrow * bridges


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    print(draw(parser.parse_args().seed)[0], end="")

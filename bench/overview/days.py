#!/usr/bin/env python3
"""Checks "Will it work?" against the simulator: days.py WATCH_OVERVIEW FIRST_SEED COUNT [JOBS].

Each day has its own map, lines, share of guests and supply of upload. The chair asks while only the members are
there and no camera is on. Then the guests come, and the judge scores the call.
"""
import json
import math
import random
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ASKED_AT_S = 9
# name: share of the members, uplink, last mile, NAT
LINES = {
    "office": (0.15, 60_000, [1, 3], "none"),
    "fibre": (0.2, 50_000, [2, 5], "cone"),
    "cable": (0.55, 18_000, [4, 9], "cone"),
    "carrier": (0.1, 10_000, [6, 14], "symmetric"),
}
MEAN_UPLINK_KBPS = sum(share * kbps for share, kbps, _, _ in LINES.values())


def draw(seed: int) -> tuple[str, dict[str, int]]:
    """Returns the day's scenario, and what its chair expects."""
    dice = random.Random(seed)
    people, cameras = dice.randint(50, 110), dice.randint(6, 16)
    members = max(24, round(people * dice.choice((0.25, 0.25, 0.5, 1))))
    guests, large = people - members, dice.choice((2, 2, 6))
    towns = [(dice.uniform(0, 40), dice.uniform(0, 25)) for _ in range(dice.randint(2, 4))]
    rtt = [[4 if a == b else round(11 + math.dist(a, b)) for b in towns] for a in towns]
    weights = ", ".join(f"t{town} = {dice.randint(1, 4)}" for town in range(len(towns)))
    payload_kbps = people * (400 * large + 60 * (cameras - large))
    scale = math.exp(dice.uniform(math.log(0.8), math.log(6))) * payload_kbps / members / MEAN_UPLINK_KBPS
    text = f"""seed = {seed}\nduration_s = 36\nwarmup_s = 26
        [network]\nregions = {[f"t{town}" for town in range(len(towns))]}\nrtt_ms = {rtt}
        loss = {dice.uniform(0.005, 0.025):.3f}\njitter_ms = 2
        [[camera]]\nwho = {{ group = ["office", "fibre", "cable"], count = {cameras} }}
        thumbnail_kbps = 60\ntrace = "mixed"\ntalking = 2\nstart_s = {ASKED_AT_S + 1}\n"""

    def group(name: str, count: int, kbps: float, access: list[int], nat: str) -> str:
        return f"""[[group]]\nname = "{name}"\ncount = {count}\nregions = {{ {weights} }}\nnat = "{nat}"
            up_kbps = {[round(0.7 * kbps), round(1.3 * kbps)]}\ndown_kbps = 100000\naccess_ms = {access}
            large = {large}\n"""

    left = members
    for name, (share, kbps, access, nat) in LINES.items():
        count = left if name == "carrier" else round(share * members)
        text += group(name, count, kbps * scale * dice.uniform(0.6, 1.4), access, nat)
        left -= count
    walled = round(guests * dice.uniform(0.05, 0.3))
    for name, count, nat in (("laptop", guests - walled, "cone"), ("phone", walled, "symmetric")):
        if count > 0:
            text += group(name, count, 8000, [4, 12], nat) + f"guest = true\nstart_s = [{ASKED_AT_S + 1}, 15]\n"
    return text, {"people": people, "guests": guests, "cameras": cameras, "large": large}


def play(seed: int) -> tuple[str, str]:
    """Prints the day's row, and returns the verdict and how the day went."""
    scenario, expected = draw(seed)
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / "day.toml"
        file.write_text(scenario)
        command = [sys.argv[1], str(file), json.dumps({"expect": expected}), "1"]
        *shown, judged = map(json.loads, subprocess.check_output(command, text=True).splitlines())
    forecast = shown[ASKED_AT_S - 1]["overview"]["forecast"]
    end = shown[-1]["overview"]
    troubled = (end["troubled"] + max(0, expected["people"] - end["people"])) / expected["people"]
    went = "well" if judged["served_pairs"] >= 0.95 else "softer" if troubled <= 0.1 else "badly"
    ratios = " ".join(
        f"{key} {forecast[key]['has']}/{forecast[key]['needs']}"
        for key in ("upload_kbps", "open_nodes", "guest_places")
    )
    figures = " ".join(f"{key} {judged[key]:.3g}" for key in ("served_pairs", "rate_kbps", "on_time"))
    print(f"{seed} {forecast['verdict']:5} {went:6} {ratios}; {figures} troubled {troubled:.2f}", flush=True)
    return forecast["verdict"], went


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    first, days = int(sys.argv[2]), int(sys.argv[3])
    with ThreadPoolExecutor(int(sys.argv[4]) if sys.argv[4:] else 1) as pool:
        for (verdict, outcome), times in sorted(Counter(pool.map(play, range(first, first + days))).items()):
            print(f"said {verdict}, went {outcome}: {times}")

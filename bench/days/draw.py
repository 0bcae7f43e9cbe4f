#!/usr/bin/env python3
"""Prints one day's call: the main job, with another map, other lines and another accident for each seed.

Unlike daily-call.toml, regions differ in size and in wealth, and the two are unrelated: upload is often not where
the viewers are. Seeds take turns at a calm day, a day of failures and a day of shortage. With --lines nobody is told a
cap, and lines are shared, bursty, stalling and busy with other traffic. See ../README.md.
"""
import argparse
import json
import math
import random

AMERICAS = dict(
    miami=(25.8, -80.2), tampa=(28.0, -82.5), houston=(29.8, -95.4), dallas=(32.8, -96.8), neworleans=(30.0, -90.1),
    atlanta=(33.7, -84.4), charleston=(32.8, -79.9), norfolk=(36.9, -76.3), washington=(38.9, -77.0),
    newyork=(40.7, -74.0), boston=(42.4, -71.1), toronto=(43.7, -79.4), chicago=(41.9, -87.6), stlouis=(38.6, -90.2),
    denver=(39.7, -105.0), phoenix=(33.4, -112.1), losangeles=(34.1, -118.2), seattle=(47.6, -122.3),
    sanjuan=(18.5, -66.1), kingston=(18.0, -76.8), mexico=(19.4, -99.1), panama=(9.0, -79.5))
EUROPE = dict(london=(51.5, -0.1), dublin=(53.3, -6.3), amsterdam=(52.4, 4.9))
CITIES = AMERICAS | EUROPE

# name: share of people, liking for wealthy regions, uplink, downlink, last mile, NAT, buffer
LINES = dict(
    office=((0.05, 0.12), 3, (80_000, 200_000), (300_000, 900_000), (1, 3), "none", 100),
    fibre=((0.08, 0.22), 2, (35_000, 90_000), (200_000, 500_000), (2, 5), "cone", 100),
    cable=(None, 0, (10_000, 28_000), (80_000, 300_000), (5, 10), "cone", 150),
    carrier=((0.03, 0.12), -1, (6_000, 20_000), (50_000, 150_000), (6, 14), "symmetric", 150),
    slow=((0.05, 0.05), -2, (800, 2500), (28_000, 45_000), (10, 20), "cone", 300),
    mobile=((0.05, 0.05), -2, (3_000, 8_000), (30_000, 60_000), (14, 24), "symmetric", 300))
STRONG = ("office", "fibre", "cable")
CAMERAS, FULL_KBPS = 40, 400
GROWTH, OVERHEAD_KBPS = 1.1, 75  # a good design uploads 1.1 r + 75 for a stream of r: headers, signatures and control do not shrink with r
USABLE = 0.7   # share of the upload that it is asked to put to work when upload is short
UNTOLD = 0.8   # with no cap, that much less again: lines must be found, and room left for their owners


def kilometres(a, b):
    (lat1, lon1), (lat2, lon2) = (map(math.radians, CITIES[city]) for city in (a, b))
    return 6371 * math.acos(min(1, math.sin(lat1) * math.sin(lat2) + math.cos(lat1) * math.cos(lat2) * math.cos(lon1 - lon2)))


def draw_network(dice):
    abroad = dice.sample(sorted(EUROPE), dice.choice((0, 0, 1)))
    regions = dice.sample(sorted(AMERICAS), 12 - len(abroad)) + abroad
    rtt = [[4] * 12 for _ in regions]
    for i in range(12):
        for j in range(i):
            rtt[i][j] = rtt[j][i] = round((11 + 0.0139 * kilometres(regions[i], regions[j])) * dice.uniform(0.85, 1.15))
    return dict(regions=regions, rtt_ms=rtt, loss=round(dice.uniform(0.01, 0.03), 3),
                loss_burst=dice.choice((1, 1, 2)), jitter_ms=dice.randint(2, 5))


def draw_groups(dice, regions, people):
    skew = dice.uniform(0.3, 1.0)
    size = {region: (rank + 1) ** -skew for rank, region in enumerate(regions)}
    wealth = {region: dice.uniform(-0.5, 0.5) for region in regions}
    counts = {name: round(people * dice.uniform(*line[0])) for name, line in LINES.items() if line[0]}
    counts["cable"] = people - sum(counts.values())
    return {name: dict(name=name, count=counts[name],
                       regions={r: max(1, round(100 * size[r] * math.exp(liking * wealth[r]))) for r in regions},
                       up_kbps=list(up), down_kbps=list(down), access_ms=list(access), nat=nat, buffer_ms=buffer,
                       clock_offset_ms=[-2000, 2000], clock_drift_ppm=[-50, 50])
            for name, (_, liking, up, down, access, nat, buffer) in LINES.items()}


def upload(groups, names):
    return sum(groups[name]["count"] * sum(groups[name]["up_kbps"]) / 2 for name in names)


def scale(groups, names, factor):
    for name in names:
        groups[name]["up_kbps"] = [round(kbps * factor) for kbps in groups[name]["up_kbps"]]


def failures(dice):
    busiest = lambda count: dict(pick="busiest", role="relay", count=count)
    kinds = [dict(do="crash", who=busiest(dice.randint(2, 6)), for_s=6, disk=dice.choice(("keep", "empty", "old"))),
             dict(do="pause", who=busiest(dice.randint(2, 6)), for_s=4),
             dict(do="leave", who=dict(role="relay", count=dice.randint(10, 40))),
             dict(do="cut", who=busiest(3), one_way=True, for_s=5),
             dict(do="set", who=busiest(5), access_ms=dice.randint(30, 60), for_s=6)]
    return [dict(at_s=at, **kind) for at, kind in zip((22, 34), dice.sample(kinds, 2))]


def shortage(dice, groups, demand, courtesy):
    """The strong lines shrink to 0.9-1.3 times what full rate needs before overhead. Returns the events, and the rate to reach."""
    left = dice.uniform(11 / 12, 4 / 3)
    factor = left * demand / courtesy / upload(groups, STRONG)
    told = dice.random() < 0.5
    events = [dict(at_s=20, do="set", who=dict(group=name), for_s=20, told=told,
                   up_kbps=round(factor * sum(groups[name]["up_kbps"]) / 2)) for name in STRONG]
    return events, round((USABLE * left * FULL_KBPS - OVERHEAD_KBPS) / GROWTH)


def roughen(dice, groups, cameras):
    """Makes the lines real. Some who were at home move to field offices, which need each stream only once."""
    moved = round(groups["cable"]["count"] * dice.uniform(0.1, 0.2))
    groups["cable"]["count"] -= moved
    groups["field"] = groups["cable"] | dict(name="field", count=moved, site=[4, 12], up_kbps=[10_000, 30_000],
                                             down_kbps=[40_000, 100_000], buffer_ms=100)
    cameras[1]["who"]["count"] -= 3
    cameras.append(cameras[1] | dict(who=dict(group="field", count=3), talking=1))
    for group in groups.values():
        group.update(cap="none", hiccup_ms=[0, 15])
    for camera in cameras:
        camera.update(lag_ms=500)
    groups["cable"].update(burst_kb=[0, 64], stall_ms=[0, 70])
    groups["carrier"].update(loss=0.01, loss_burst=4)
    groups["mobile"].update(mtu=1280)
    one_in = lambda n: dict(group="cable", role="relay", count=max(1, groups["cable"]["count"] // n))
    return [dict(at_s=16, do="bulk", who=one_in(60), direction="up"), dict(at_s=16, do="bulk", who=one_in(150), direction="down")]


def draw(seed, people, lines):
    dice = random.Random(seed)
    network = draw_network(dice)
    groups = draw_groups(dice, network["regions"], people)
    demand = (people - 1) * CAMERAS * FULL_KBPS
    courtesy = UNTOLD if lines else 1
    supply = dice.uniform(1.8, 3.0) / courtesy
    scale(groups, STRONG, supply * demand / upload(groups, STRONG))
    hidden_demand = (groups["carrier"]["count"] + groups["mobile"]["count"]) * CAMERAS * FULL_KBPS
    scale(groups, ["office"], max(1, 2.5 / courtesy * hidden_demand / upload(groups, ["office"])))  # only they reach those

    weak = dice.randint(2, 8)
    sources = [(["office", "fibre"], 10, 1), ("cable", CAMERAS - 10 - weak, 2), (["carrier", "mobile"], weak, 1)]
    cameras = [dict(who=dict(group=group, count=count), max_kbps=FULL_KBPS, min_kbps=100, fps=30, trace="mixed", talking=talking)
               for group, count, talking in sources]

    transfers = roughen(random.Random(-seed), groups, cameras) if lines else []
    served = 0.97 if lines else 0.99  # those whose own line is full of a transfer may not be

    day = ("calm", "failures", "shortage")[seed % 3]
    good = dict(served_pairs=served, rate_kbps=390)
    troubled = good | dict(served_pairs=round(served - 0.01, 2))
    events, expect, duration = [], [dict(at_least=good)], 35
    if day == "failures":
        events, duration = failures(dice), 46
        expect = [dict(at_least=troubled)]
    if day == "shortage":
        events, rate = shortage(dice, groups, demand, courtesy)
        duration = 58
        expect = [dict(from_s=30, to_s=40, at_least=troubled | dict(rate_kbps=rate)),
                  dict(from_s=50, to_s=58, at_least=good)]
    head = dict(name=f"day-{seed}-{day}", seed=seed, duration_s=duration, warmup_s=15)
    note = f"# A {day} day. Usable upload is {upload(groups, STRONG) / demand:.2f} times demand."
    return note, head, network, dict(group=groups.values(), camera=cameras, event=transfers + events, expect=expect)


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    return json.dumps(value)


def table(title, fields):
    return "\n".join([title] + [f"{key} = {toml(value)}" for key, value in fields.items()])


def scenario(seed, people=600, lines=False):
    note, head, network, lists = draw(seed, people, lines)
    tables = [table(f"[[{kind}]]", item) for kind, items in lists.items() for item in items]
    return "\n\n".join([table(note, head), table("[network]", network), *tables]) + "\n"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--people", type=int, default=600)
    # It puts the days on real lines; at first only 8 of 24 such simulated days held. Off, so that a plain seed is always
    # the same day. Use it after a change to src/estimate or to sites. See journal/real-lines-days.md.
    parser.add_argument("--lines", action="store_true")
    arguments = parser.parse_args()
    print(scenario(arguments.seed, arguments.people, arguments.lines), end="")

"""Scenarios as plain dictionaries, and the ways in which the benchmarks vary them."""

import copy
import json
import math
import tomllib
from pathlib import Path

FOLDER = Path(__file__).resolve().parents[2] / "scenarios"


def load(name):
    return tomllib.loads((FOLDER / f"{name}.toml").read_text())


def to_toml(scenario):
    def value(item):
        if isinstance(item, dict):
            return "{ " + ", ".join(f"{json.dumps(key)} = {value(inner)}" for key, inner in item.items()) + " }"
        if isinstance(item, list):
            return "[" + ", ".join(map(value, item)) + "]"
        return json.dumps(item)

    return "".join(f"{key} = {value(item)}\n" for key, item in scenario.items())


def peers(scenario):
    return sum(group["count"] for group in scenario["group"])


def cameras(scenario):
    return sum(camera["who"]["count"] for camera in scenario["camera"])


def _mean(number_or_range):
    return sum(number_or_range) / 2 if isinstance(number_or_range, list) else number_or_range


def with_peers(scenario, count):
    """The same mix of peers and the same cameras, so each peer has the same load."""
    varied = copy.deepcopy(scenario)
    for group in varied["group"]:
        group["count"] = max(1, round(group["count"] * count / peers(scenario)))
    return varied


def with_supply(scenario, times_demand):
    """Every uplink scaled alike, to this multiple of what everyone watching everything needs."""
    varied = copy.deepcopy(scenario)
    demand = (peers(scenario) - 1) * sum(c["who"]["count"] * _mean(c["max_kbps"]) for c in scenario["camera"])
    factor = times_demand * demand / sum(g["count"] * _mean(g["up_kbps"]) for g in scenario["group"])
    for group in varied["group"]:
        up = group["up_kbps"]
        group["up_kbps"] = [round(end * factor) for end in up] if isinstance(up, list) else round(up * factor)
    return varied


def with_loss(scenario, share):
    return {**scenario, "network": {**scenario["network"], "loss": share}}


def with_duration(scenario, seconds):
    return {**scenario, "duration_s": seconds}


def shrunk(scenario, share):
    """Fewer peers, cameras and victims: for trying the benchmarks out, not for their results."""
    varied = with_peers(scenario, peers(scenario) * share)
    for entry in varied["camera"] + varied.get("event", []):
        if "count" in entry["who"]:
            entry["who"]["count"] = math.ceil(entry["who"]["count"] * share)
        if "talking" in entry:
            entry["talking"] = math.ceil(entry["talking"] * share)
    return varied

"""Reads a folder of results."""

import json


class Result(dict):
    def value(self, key):
        """A figure, or one of those that the benchmarks add. None if it was not measured."""
        if key == "control_kbps":
            rate = self.row("counters", counter="control_bytes").get("per_peer_per_s")
            return None if rate is None else rate * 8 / 1000
        if key == "played":  # of all scored frames, eligible or not
            kinds = [kind for kind in self["detail"].get("by_frame", []) if kind["scored"]]
            return sum(k["scored"] * k["played"] for k in kinds) / sum(k["scored"] for k in kinds) if kinds else None
        if key == "simulated_cores" and "figures" in self:
            return self["cpu_s"] / self["peers"] / self["duration_s"]
        return self.get("figures", {}).get(key)

    def row(self, table, **wanted):
        """The first row of a table of --detail that has these values."""
        return next((row for row in self["detail"].get(table, []) if wanted.items() <= row.items()), {})


def load(folder):
    """Results by suite, from the folder and all below it, so several machines' need no merging."""
    suites = {}
    for file in sorted(folder.rglob("*.seed*.json")):
        result = Result(json.loads(file.read_text()))
        suites.setdefault(result["suite"], []).append(result)
    return suites

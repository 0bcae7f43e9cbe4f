"""Results as a Markdown page."""

from collections.abc import Iterator

import jobs

# For each figure: its heading, its format, and whether more is better.
COLUMNS = {
    "served_pairs": ("pairs served", "{:.2%}", True),
    "on_time": ("on time", "{:.3%}", True),
    "watchable": ("watchable", "{:.1%}", True),
    "rate_kbps": ("rate, kbit/s", "{:.0f}", True),
    "delay_p50_ms": ("p50, ms", "{:.0f}", False),
    "delay_p99_ms": ("p99, ms", "{:.0f}", False),
    "upload_per_useful": ("upload per useful byte", "{:.3f}", False),
    "freeze_ms": ("longest freeze, ms", "{:.0f}", False),
    "useless_share": ("useless bytes", "{:.1%}", False),
    "played": ("all frames played", "{:.3%}", True),
    "control_kbps": ("control, kbit/s a peer", "{:.0f}", False),
    "simulated_cores": ("simulator's cores a peer", "{:.3f}", False),
    "cores_per_peer": ("cores a peer", "{:.3f}", False),
    "max_cores": ("most cores", "{:.3f}", False),
    "max_rss_mb": ("most memory, MB", "{:.0f}", False),
    "lab_lag_ms": ("lab's lag, ms", "{:.1f}", False),
}
USUAL = list(COLUMNS)[:7]
DAILY = list(COLUMNS)[:9]
DESIGN_NAMES = {
    "tidemesh": "**Tidemesh**",
    "baseline": "its first version (82620ae)",
    "textbook": "random mesh, random combinations",
    "sfu": "a server on the best participant's link",
    "sfu-datacentre": "a server in a data centre",
}


def _cell(key, value):
    if value is None:
        return "-"
    return "missed" if key.startswith("delay") and value == 1000 else COLUMNS[key][1].format(value)


def _cells(result, keys):
    return [_cell(key, result.value(key)) for key in keys]


def _outcome(result):
    if result["error"] is not None:
        return f"did not finish (exit {result['exit_code']})"
    if not result["valid"]:
        return "not valid"
    broken = sorted({line.split(",")[0].removeprefix("promise ") for line in result["broken_promises"]})
    return "broke " + ", ".join(broken) if broken else "kept"


def _table(first, keys, last, rows):
    headings = [first, *(COLUMNS[key][0] for key in keys), last]
    return "\n".join("| " + " | ".join(row) + " |" for row in [headings, ["---"] * len(headings), *rows])


def _listing(first, keys, labelled, extra_rows=()):
    rows = [[label, *_cells(result, keys), _outcome(result)] for label, result in labelled]
    return _table(first, keys, "promises", [*rows, *extra_rows])


def _by_scenario(results):
    names = sorted({result["scenario"] for result in results}, key=lambda name: (name != "daily-call", name))
    return [(name, [result for result in results if result["scenario"] == name]) for name in names]


def _limit_row(results, keys=USUAL):
    limit = next(filter(None, (result.row("limit") for result in results)), {})
    figures = {"served_pairs": limit.get("floor_in_time"), "on_time": 1, "watchable": 1, "upload_per_useful": 1,
               "delay_p50_ms": limit.get("p50_ms"), "delay_p99_ms": limit.get("p99_ms")}
    return ["*the physical limit*", *(_cell(key, figures.get(key)) for key in keys), ""]


def _worst(results: list, keys: list[str]) -> list[str]:
    values = {key: [r.value(key) for r in results if r.value(key) is not None] for key in keys}
    return [_cell(key, (min if COLUMNS[key][2] else max)(values[key], default=None)) for key in keys]


def daily(results: list) -> Iterator[str]:
    yield "## The daily call"
    yield f"Each figure is the worst of seeds {', '.join(map(str, sorted({result['seed'] for result in results})))}."
    rows = []
    for design in jobs.DAILY_DESIGNS:
        if played := [result for result in results if result["case"] == design]:
            kept = sum(_outcome(result) == "kept" for result in played)
            rows.append([DESIGN_NAMES[design], *_worst(played, DAILY), f"{kept} of {len(played)}"])
    furthest_first = sorted(results, key=lambda result: -result.row("limit").get("p99_ms", 0))
    yield _table("design", DAILY, "seeds that kept the promises", [*rows, _limit_row(furthest_first, DAILY)])


def compare(results):
    yield "## Against other designs"
    yield "The physical limit is every frame on its shortest path, with no queue and no byte sent twice."
    for name, played in _by_scenario(results):
        played.sort(key=lambda result: jobs.DESIGNS.index(result["case"]))
        labelled = [(DESIGN_NAMES[result["case"]], result) for result in played]
        yield _listing(f"{name}, {played[0]['peers']} peers", USUAL, labelled, [_limit_row(played)])


def agreed(results):
    yield "## The agreed scenarios"
    yield "Each figure is the worst of its seeds. Every promise or expectation that did not hold is listed below."
    rows = []
    for name, played in _by_scenario(results):
        rows.append([name, *_worst(played, USUAL), f"{sum(r['exit_code'] == 0 for r in played)} of {len(played)}"])
    yield _table("scenario", USUAL, "seeds passed", rows)
    yield "\n".join(f"- {r['scenario']}, seed {r['seed']}: " + "; ".join([f"promises: {_outcome(r)}", *r.get("missed_expectations", [])])
                    for r in results if r["exit_code"] != 0)


def ablate(results):
    yield "## What each idea is worth"
    about = {case: entry["about"] for case, entry in jobs.ablations().items()} | {"all-on": "**as shipped**"}
    for name, played in _by_scenario(results):
        played.sort(key=lambda result: result["case"] != "all-on")
        yield _listing(name, USUAL, [(about.get(result["case"], result["case"]), result) for result in played])


def _sweep(title, note, first, more_keys):
    def section(results):
        yield f"## {title}"
        yield note
        yield f"![{title}]({results[0]['suite']}.svg)"
        in_order = sorted(results, key=lambda result: result["case"])
        yield _listing(first, USUAL + more_keys, [(f"{result['case']:g}", result) for result in in_order])

    return section


SECTIONS = {
    "daily": daily,
    "compare": compare,
    "agreed": agreed,
    "supply": _sweep("How much upload it needs", "The daily call, with every uplink scaled alike.",
                     "upload over demand", []),
    "loss": _sweep("How much loss it bears", "The daily call. Above 5% loss no pair is eligible, so the figures "
                   "about eligible frames are blank.", "loss, %", ["played"]),
    "scale": _sweep("How far it goes", "The daily call's 40 cameras and 12 regions, with more or fewer people. The "
                    "processor time includes the simulator's own.", "peers", ["control_kbps", "simulated_cores"]),
    "ablate": ablate,
    "real": _sweep("Real processes", "`call-200` on one host, with more or fewer people.", "peers",
                   ["cores_per_peer", "max_cores", "max_rss_mb", "lab_lag_ms"]),
}


def page(suites):
    blocks = ["# Results", "Made by `./dev bench`. Calls are simulated unless their section says otherwise."]
    for suite, section in SECTIONS.items():
        if suite in suites:
            blocks += filter(None, section(suites[suite]))
    return "\n\n".join(blocks) + "\n"

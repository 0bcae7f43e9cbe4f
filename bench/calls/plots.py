"""The sweeps as pictures."""

import math

import matplotlib

matplotlib.use("svg")
matplotlib.rcParams.update({"svg.hashsalt": "tidemesh", "svg.fonttype": "none", "font.size": 9,
                            "axes.spines.top": False, "axes.spines.right": False})
import matplotlib.pyplot as pyplot  # noqa: E402

COLOURS = ["#2678c8", "#e8892b"]
MOST_NINES = 5

SHARES = ("Played in time", {"played": "all frames", "served_pairs": "pairs served"})
DELAY = ("Delay, ms", {"delay_p50_ms": "median", "delay_p99_ms": "99th percentile"})
RATE = ("Lowest source's rate, kbit/s", {"rate_kbps": None})
UPLOAD = ("Upload per useful byte", {"upload_per_useful": None})
CONTROL = ("Control traffic, kbit/s a peer", {"control_kbps": None})
SWEEPS = {
    "supply": ("upload, as a multiple of demand", [SHARES, DELAY, RATE, UPLOAD]),
    "loss": ("loss on each hop, %", [SHARES, DELAY, RATE, UPLOAD]),
    "scale": ("peers", [SHARES, DELAY, CONTROL, ("Simulator's cores a peer", {"simulated_cores": None})]),
    "real": ("peers", [SHARES, DELAY, CONTROL, ("Cores", {"cores_per_peer": "mean", "max_cores": "busiest peer"})]),
}


def _height(panel, value):
    """Shares are spread out by their nines. A percentile that fell on a missed frame has no delay to draw."""
    if value is None or (panel is DELAY and value == 1000):
        return math.nan
    return -math.log10(max(1 - value, 10**-MOST_NINES)) if panel is SHARES else value


def _draw_panel(axes, panel, results):
    title, lines = panel
    for colour, (key, label) in zip(COLOURS, lines.items()):
        axes.plot([result["case"] for result in results], [_height(panel, result.value(key)) for result in results],
                  marker="o", markersize=4, color=colour, label=label, clip_on=False)
    axes.set_title(title, loc="left", fontweight="bold")
    axes.set_ylim(0, axes.get_ylim()[1] * 1.1)
    axes.grid(axis="y", alpha=0.3)
    if panel is SHARES:
        axes.set_ylim(0, MOST_NINES)
        axes.set_yticks(range(MOST_NINES + 1), ["0%", "90%", "99%", "99.9%", "99.99%", "99.999%+"])
    if len(lines) > 1:
        axes.legend(frameon=False)


def draw(suites, folder):
    for suite in SWEEPS.keys() & suites.keys():
        across, panels = SWEEPS[suite]
        results = sorted(suites[suite], key=lambda result: result["case"])
        figure, grid = pyplot.subplots(2, 2, figsize=(9, 5.6), layout="constrained", sharex=True)
        for axes, panel in zip(grid.flat, panels):
            _draw_panel(axes, panel, results)
        for axes in grid[-1]:
            axes.set_xlabel(across)
            if across == "peers":
                axes.set_xscale("log")
                axes.minorticks_off()
            axes.set_xticks([r["case"] for r in results], [f"{r['case']:g}" for r in results])
        figure.savefig(folder / f"{suite}.svg", metadata={"Date": None})

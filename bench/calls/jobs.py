"""What is measured: each suite is a list of calls to play."""

import dataclasses
import tomllib
from pathlib import Path

import scenario as scenarios

AGREED = ["daily-call", "thousand", "shared-relays", "slow-tail", "uneven-call", "rate-swing", "churn", "storm",
          "call-200", "storm-200", "small-call"]
COMPARED = ["daily-call", "shared-relays", "slow-tail"]
DESIGNS = ["tidemesh", "baseline", "textbook", "sfu", "sfu-datacentre"]
DAILY_DESIGNS = ["tidemesh", "baseline", "sfu-datacentre"]
DAILY_SEEDS = [9401, 9402, 9403]
SUPPLIES = [1.2, 1.35, 1.5, 1.75, 2, 2.5, 3]
LOSS_PERCENTS = [0, 1, 2, 3, 5, 7.5, 10]
SIZES = [100, 200, 300, 600, 1000, 3000]
REAL_SIZES = [100, 200, 300]
SWEEP_SECONDS = 35  # 20 s after warm-up: 14 million frames at 600 peers


@dataclasses.dataclass
class Job:
    suite: str
    case: str | float  # a row of its table, or a point on its curve
    scenario: dict
    seed: int = 1
    design: str = "tidemesh"
    tune: dict = dataclasses.field(default_factory=dict)
    command: str = "sim"

    @property
    def name(self):
        return f"{self.suite}.{self.scenario['name']}.{self.case}.seed{self.seed}"

    @property
    def cost(self):
        return scenarios.peers(self.scenario) * scenarios.cameras(self.scenario) * self.scenario["duration_s"]


def ablations():
    return tomllib.loads(Path(__file__).with_name("ablations.toml").read_text())


def _short_daily_call():
    return scenarios.with_duration(scenarios.load("daily-call"), SWEEP_SECONDS)


def _daily() -> list[Job]:
    call = scenarios.load("daily-call")
    return [Job("daily", design, call, seed, design) for design in DAILY_DESIGNS for seed in DAILY_SEEDS]


def _compare():
    return [Job("compare", design, scenarios.load(name), design=design) for name in COMPARED for design in DESIGNS]


def _agreed():
    return [Job("agreed", "as-agreed", scenarios.load(name), seed) for name in AGREED for seed in range(1, 6)]


def _supply():
    return [Job("supply", supply, scenarios.with_supply(_short_daily_call(), supply)) for supply in SUPPLIES]


def _loss():
    return [Job("loss", loss, scenarios.with_loss(_short_daily_call(), loss / 100)) for loss in LOSS_PERCENTS]


def _scale():
    return [Job("scale", size, scenarios.with_peers(_short_daily_call(), size)) for size in SIZES]


def _real():
    call = scenarios.load("call-200")
    return [Job("real", size, scenarios.with_peers(call, size), command="run") for size in REAL_SIZES]


def _ablate():
    listed = [(case, entry["tune"], name) for case, entry in ablations().items() for name in entry["scenarios"]]
    controls = [("all-on", {}, name) for name in sorted({name for _, _, name in listed})]
    return [Job("ablate", case, scenarios.load(name), tune=tune) for case, tune, name in controls + listed]


SUITES = {"daily": _daily, "compare": _compare, "agreed": _agreed, "supply": _supply, "loss": _loss,
          "scale": _scale, "ablate": _ablate, "real": _real}


def shard(jobs, index, count):
    """One of `count` shares of about equal cost. Every machine works out the same shares."""
    shares = [[] for _ in range(count)]
    for job in sorted(jobs, key=lambda job: (-job.cost, job.name)):
        min(shares, key=lambda share: sum(taken.cost for taken in share)).append(job)
    return shares[index]

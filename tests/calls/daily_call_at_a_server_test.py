"""A data centre carries the daily call, cut to 100 people. Its bursts make queues on its viewers' lines."""

import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench/calls"))
import scenario

call = scenario.with_peers(scenario.load("daily-call"), 100)
call |= {"seed": 9401, "duration_s": 14, "warmup_s": 11}
call["expect"] = [{"at_least": {"served_pairs": 0.97, "on_time": 0.998}}]
with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
    file.write(scenario.to_toml(call))
    file.flush()
    sys.exit(subprocess.call([sys.argv[1], "sim", file.name, "--design", "sfu-datacentre", "--threads", "1"]))

"""One run of this scenario varies widely with its timing, so its floors are held on twenty seeds."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = Path(__file__).parents[2] / "scenarios/limits/crowded-shaped-downlinks.toml"

with tempfile.TemporaryDirectory() as folder:
    for seed in range(8101, 8121):
        path = Path(folder) / f"{seed}.json"
        command = [sys.argv[1], "sim", SCENARIO, "--threads", "1", "--seed", str(seed), "--json", path]
        subprocess.run(command, check=False)
        report = json.loads(path.read_text())
        assert report["figures"]["on_time"] >= 0.9, seed
        assert report["figures"]["worst_pair"] >= 0.6, seed
        assert all(broken.startswith("promise 3") for broken in report["broken_promises"]), seed

"""Plays one job and leaves its result as a small JSON file."""

import json
import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

import scenario as scenarios

KEPT_DETAIL = ["counters", "limit", "by_frame", "by_second"]


def _children_cpu_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def _flags(job, threads):
    flags = ["--seed", str(job.seed)]
    if job.design not in ("tidemesh", "baseline"):
        flags += ["--design", job.design]
    for name, value in job.tune.items():
        flags += ["--tune", f"{name}={value}"]
    if threads and job.command == "sim":
        flags += ["--threads", str(threads)]
    return flags


def play(job, lab, threads, result_file):
    """A call that fails to finish is a result too, and is reported as one."""
    with tempfile.TemporaryDirectory() as folder:
        scenario_file, report_file = Path(folder, "scenario.toml"), Path(folder, "report.json")
        scenario_file.write_text(scenarios.to_toml(job.scenario))
        began, cpu_before = time.monotonic(), _children_cpu_s()
        done = subprocess.run([lab, job.command, scenario_file, "--json", report_file, *_flags(job, threads)],
                              capture_output=True, text=True)
        report = json.loads(report_file.read_text()) if report_file.exists() else {}

    result = {
        **report,
        "detail": {key: table for key, table in report.get("detail", {}).items() if key in KEPT_DETAIL},
        "suite": job.suite, "case": job.case, "scenario": job.scenario["name"], "seed": job.seed,
        "peers": scenarios.peers(job.scenario), "duration_s": job.scenario["duration_s"],
        "exit_code": done.returncode, "error": None if report else done.stderr[-400:].strip(),
        "wall_s": time.monotonic() - began, "cpu_s": _children_cpu_s() - cpu_before, "host_cores": os.cpu_count(),
    }
    result_file.write_text(json.dumps(result))
    return result

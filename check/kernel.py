#!/usr/bin/env python3
"""Usage: kernel.py TIDEMESH [NAME...]     Runs the cases below, or those named, and prints what falls short."""
import json, os, shutil, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PACKAGES = {'ip': 'iproute2', 'nft': 'nftables', 'ethtool': 'ethtool', 'iperf3': 'iperf3', 'ping': 'iputils-ping', 'g++': 'g++'}
NEVER = dict.fromkeys(('wrong', 'late', 'misordered', 'unreported', 'exited'), 0)
WHOLE = dict(worst_pair=98, rate=390)
UNHARMED = dict(others=99.8, others_rate=390)

# name: experiment, the least for each phase (0 is the whole run), and the most
CASES = {
    'control': ('control', {0: WHOLE | dict(on_time=99.9)}, dict(drift=5, peak=1)),
    'faults': ('faults', {0: WHOLE}, dict(peak=1)),
    'office': ('office', {0: WHOLE}, dict(drift=5, copies=2)),
    'office-wide': ('office up=20 down=100', {0: WHOLE}, dict(drift=5, copies=2)),
    'office-capped': ('office cap_kbps=2000', {0: WHOLE}, dict(drift=5, copies=2)),
    'office-viewers': ('office cameras=0', {0: WHOLE}, dict(drift=5, copies=2)),
    'upload': ('cross buffer_ms=50', {1: UNHARMED | dict(rate=300, affected=90)}, {}),
    'upload-bloated': ('cross after=25', {1: UNHARMED, 2: dict(rate=300, on_time=99)}, {}),
    'download-first': ('cross download=1 buffer_ms=100 start=-6 length=40', {1: UNHARMED}, {}),
    'upload-first': ('cross buffer_ms=100 start=-6 length=40', {1: UNHARMED}, {}),
    'cold': ('defaults cold=1', {2: dict(on_time=98), 3: WHOLE}, dict(drift=5)),
    'thin-bursty': ('defaults scale=0.4 burst=64000', {3: dict(worst_pair=98, rate=250)}, dict(drift=5, peak=1.02)),
    'wifi': ('wifi many=1', {1: UNHARMED | dict(on_time=99)}, dict(drift=5)),
    'mtu': ('mtu', {0: WHOLE}, dict(drift=5)),
}


def shortfalls(binary, name, experiment, least, most, folder):
    out = Path(folder) / name
    with open(f'{out}.txt', 'w') as report:
        subprocess.run([HERE / 'kernel_stories.py', binary, HERE.parent / 'lab/traces', out, *experiment.split()], stdout=report, stderr=report,
                       env=os.environ | dict(PYTHONDONTWRITEBYTECODE='1'))
    if not (out / 'figures.json').exists():
        return ['did not run']
    got = json.loads((out / 'figures.json').read_text())
    short = [f'{key} {got[key]} over {bound}' for key, bound in (NEVER | most | dict(lag_ms=10)).items() if got[key] > bound]
    return short + [f'{key} {got["phases"][phase][key]} under {bound}' for phase, bounds in least.items()
                    for key, bound in bounds.items() if got['phases'][phase][key] < bound]


def check(binary, cases):
    if missing := [package for program, package in PACKAGES.items() if not shutil.which(program)]:
        sys.exit(f'As root, first run: apt-get install {" ".join(missing)}')
    folder = tempfile.mkdtemp(prefix='outside')
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 6)) as pool:
        results = dict(zip(cases, pool.map(lambda name: shortfalls(binary, name, *cases[name], folder), cases)))
    for name, short in results.items():
        print(f'{name}: {", ".join(short) or "held"}')
    failed = [name for name, short in results.items() if short]
    print(f'{len(cases) - len(failed)} of {len(cases)} held; reports are in {folder}')
    return bool(failed)


if __name__ == '__main__':
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(CASES):
        sys.exit(f'{__doc__}\nCases: {", ".join(CASES)}')
    sys.exit(check(Path(sys.argv[1]).resolve(), {name: CASES[name] for name in sys.argv[2:] or CASES}))

#!/usr/bin/env python3
"""Makes this machine a slow host: takes a share of each of its cores, in slices of 5 to 40 ms. It needs root.

Shared virtual machines lose their cores like that, but by the minute. This lets two programs meet the same loss.
"""

import argparse
import multiprocessing
import os
import random
import time

SLICE_S = (0.005, 0.040)


def steal(core: int, share: float, until: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(os.sched_get_priority_max(os.SCHED_FIFO)))
    dice = random.Random(core)
    mean_pause_s = sum(SLICE_S) / 2 * (1 - share) / share
    while time.monotonic() < until:
        time.sleep(dice.expovariate(1 / mean_pause_s))
        end = time.monotonic() + dice.uniform(*SLICE_S)
        while time.monotonic() < end:
            pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("percent", type=int, choices=range(1, 91), metavar="PERCENT", help="of each core, up to 90")
    parser.add_argument("seconds", type=float)
    options = parser.parse_args()
    until = time.monotonic() + options.seconds
    cores = os.sched_getaffinity(0)
    with multiprocessing.Pool(len(cores)) as pool:
        pool.starmap(steal, [(core, options.percent / 100, until) for core in cores], chunksize=1)


if __name__ == "__main__":
    main()

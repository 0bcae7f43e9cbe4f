# Thousands of guests on real processes

**The question for many machines:** why did `surge-call` serve 33% of its pairs on real processes, where the simulator served over 99%? And does `real-call` play there as it does in the simulator?
One machine carries about 200 people, so it cannot say. `surge-2000` is the smallest call with the same rush and the same failure.

All runs are on shared virtual machines of 8 cores, with plain builds and `--mtu 16000`. None played a wrong or late frame. The lab called none valid, since some host always lagged.

## 2,000 people

`surge-2000` at 08790707, seed 31, one run each. The real one had 60 hosts, and both `--share` flags.

| | simulated | real | real, with no lagging host at either end |
| --- | --- | --- | --- |
| pairs served | 94.9% | **72%** | 79.5% |
| frames on time | 99.7% | 94.4% | 95.9% |
| speech on time | 99.93% | 99.0% | |
| pairs served, of members' cameras | 100% | 69 to 86% | |
| of laptops' | 98.9% | 74% | |
| of mobile guests' | **52%** | **9%** | |
| parity between members, for each useful byte | 0.16 | 0.25 | |
| route changes a peer and second | 0.08 | 0.19 | |

Two causes show.

- **Mobile guests' cameras are a tenth of the pairs, and fail in the simulator too.** Their frames are 100 to 110 ms old at a typical member, so any added delay takes them past the deadline.
- **A lagging machine can cost all the guests of its nodes,** and the judge goes only by the machines of a pair's two ends. 8.5% of the peers were on one, but a guest's host is mostly on another machine than the guest.
  Seven regions played 97 to 98% of their frames, and the other five 73 to 92%. That the lagging machines explain this is likely, and was not shown. So "sound pairs" does not yet mean for guests what it means for members.

The nodes were not short of processor: the busiest took a third of a core. `surge-call` was not played again, since these two have to be mended first.

## 1,000 people on 30 installs

`real-call` at 08790707, seed 31, on 60 hosts with real sockets, served **2%** of its pairs. Only 52 to 70% of frames played before its failure, though 96% of the peers were on sound hosts. `real-small` served 95% before its failure, on one machine.

| | the limit | measured |
| --- | --- | --- |
| a frame at a viewer, ms: typical; slowest 1% | 37; 86 | missed; missed |
| another region's first viewer has it | | 79; missed |
| the start, s: half of the viewers have every picture | 0.3 | 8.6 |
| a member computes, % of its time: typical; the busiest | | 25; 52 |
| is in the kernel | | 8; 19 |
| waits for a core | | 5; 12 |
| the wide lines' share of their caps that is used | 0.85 | 0.40 |

**The wide hosts ran out of their one core, and the simulator gives guests no cost.** [That has its own entry](host-cost.md).

# The harder target: every goal against today's figure

**The target** was 1,000 people with 30 installs and a 720p speaker. **Most of it is missed.** A call of 150 meets it on real processes, and one of 1,000 needs more wide lines than twelve.

Figures are simulated unless they say *real,* on seeds that nothing was tuned on, with every laptop relaying. A cell is before the failure / from 2 s after it. No frame was wrong or late in any of these runs, and no cap was breached.

| | goal, % | today, % | |
| --- | --- | --- | --- |
| `real-call`, pairs; seeds 951 to 953 | 97 / 97 | 97.1, 92.1, 86.8 / 43.6, 32.6, 36.1 | **missed** |
| its large tiles | 95 / 95 | 88, 82, 75 / 18, 10, 6 | **missed** |
| the same, real, on 48 machines; seed 76 | played | pairs 43 / 11; large tiles 12 / 7. The lab lagged, and called it not valid. | played |
| the same at d77f9b94; [seed 87](where-the-time-goes.md#the-brakes-on-spares-and-the-last-figures) | played | pairs 35 / 15; large tiles 25 / 5 | played |
| `real-small`, pairs; seeds 941 to 943 | 97 / 97 | 100, 99.8, 97.1 / 99.4, 99.8, **95.9** | two seeds of three |
| its large tiles | 95 / 95 | 99.5, 99.2, 98.1 / 97.3, **94.5, 89.1** | one of three |
| the same, real; seed 911 | 97 / 97 | pairs 99.8 / 98.7; large tiles 98.0 / **94.2** | pairs, on one seed |
| `few-hosts`, pairs; seeds 941 to 943 | 97 / 97 | 99.8, **96.9, 89.2** / 97.7, **89.7, 87.0** | one of three |
| its large tiles | 95 / 95 | 98, 86, 57 / 85, 57, 56 | **missed** |
| `surge-call`, real, at d77f9b94; [seed 89](where-the-time-goes.md#the-brakes-on-spares-and-the-last-figures) | 95 of sound pairs | 58 of sound pairs, and 49 of all | **missed** |
| a useful byte in `browser-200`; seed 961 | 1.6 bytes | 2.34 bytes | **missed** |
| `browser-call`, pairs; seeds 901 to 903 | 99.5 / 99.5 | **98.4,** 99.6, 99.9 / **98.4,** 99.8, 99.8 | two of three |
| real browsers play a guest's 720p camera | 98 | [99.8](pods-in-the-page.md#real-browsers), when last run | met |
| the same, through a host that could feed half | 98, and go on within 2 s | 99.9 to 100, and 100 in the 2 s after the kill | met |

These are f408de69. `real-small`, `few-hosts` and `real-call` 921 had a trace, and the first two a trial price for a strain that no host showed. [A later mend](bug-short-host-sends-nothing.md) touches only cameras with no thumbnail, and so only the last row, which has it. A fourth seed of `real-call`, 921, served 87.6 / 32.3%. So the 91 to 94 / 40 to 47% of [the entry before](failing-hosts.md), and its 96 / 95% for `few-hosts`, were on the lucky side.

## `real-call`

**Tried:** [one queue and a bounded price](short-hosts.md); [pods](pods.md); [dispatch by the millisecond, and cameras at wide lines](large-tiles.md); [priced standbys, and shrinking rare pictures](failing-hosts.md). Together they took it from 18 / 2%.

**In the way: upload.** In seed 921 the ten offices that have guests near them send at 55 to 82% of their lines before the failure. A pod's guest costs 0.6 to 0.9 of a direct one, since most frames come too old for repair. The failure then takes five of the busiest, and [what is left](failing-hosts.md#what-stands-in-the-way) is about what is needed, with no room for a key frame.

With 24 offices in place of 12, seeds 952 and 953 serve 99.3 and 97.4% before the failure, and 77 and 84% after it, with 98.7 and 99.3% of frames on time. So upload is not all of it: twice the lines still lose pairs while orphans settle. That was not traced.

**On real processes,** we tried [a record layer and two threads](host-cost.md), [a cheaper packet](host-loop.md), and [room that follows the loop](failing-hosts.md). [Machines that stall](slow-hosts.md) can account for most of the gap to the simulator in the poorest run. They do not for seed 87, in which no host counted as lagging.

## `real-small` and `few-hosts`

The same four designs. `few-hosts` came from 2%, and [two more forms of pods](pods-in-the-page.md#few-hosts) were tried on it. Its hosts send at [about 70% of their lines](pods-in-the-page.md#what-stands-in-the-way), so a town that loses one has no room.
Seeds differ by ten points, more than any late change gained. **The misses of these seeds were not traced.**

## `surge-call`

**No design was tried on real processes.** It was [traced at 2,000](guests-on-many-machines.md), where mobile guests' cameras and lagging machines were the two causes. [Herds](surge.md), [control traffic](bounded-control.md) and [cameras that lose their host](guest-camera-failover.md) were mended in the simulator alone.

## A useful byte

**Fewer than three designs were tried for it.** Fewer mixes and probes [left it at 2.39](large-tiles.md#where-the-bytes-go). Pods raise it, since guests' uploads count.
By [arithmetic](short-hosts.md#where-the-bytes-of-browser-200-go) 1.64 is the least with today's seals, before any parity. Shorter seals and one signature for several frames were reckoned at 2 and 7%, and not built.

## `browser-call`

| % of pairs | seed 901 | 902 | 903 |
| --- | --- | --- | --- |
| 374181e1 | 98.5 / 98.6 | | |
| b0bc1c82 | 98.2 / 98.1 | 99.8 / 99.8 | 99.9 / 99.9 |
| f408de69 | 98.4 / 98.4 | 99.6 / 99.8 | 99.9 / 99.8 |
| over the whole run: b0bc1c82; f408de69 | 96.4; 98.1 | 99.7; 99.7 | 99.6; 99.0 |

So the hosts' last changes made it neither better nor worse. Seed 901 draws a camera on a mobile line in London. It served 43% of its pairs, and its shortest path to Los Angeles is 95 ms. Seed 903's worst camera is on a mobile line too.

**Tried** for such cameras: [lanes](guest-camera-lanes.md), [one open lane, and RTP](guest-camera-carrier.md), and [a probe of the uplink](large-tiles.md#the-uplinks-probe).

## Pods in real browsers

`web/isolated bench/pods.ts`: twelve Chromium and two Firefox guests at 2% loss. All runs of that size that reached a verdict are here. Two more ended at once, since we had left the page out of their folder.

| % of frames: mean, and the worst guest | load on 32 cores | calm | the 2 s after the busiest relay is killed | the next 10 s |
| --- | --- | --- | --- | --- |
| b0bc1c82 and f408de69, three runs each in turn | quiet | **0** | **0** | **0** |
| the [first form of the mend](bug-short-host-sends-nothing.md) | 85 | 98.0, 97.2 | 98.2, 96.7 | **97.5,** 96.3 |
| as it is | 120, falling to 60 | 99.9, 99.7 | 100, 100 | 100, 100 |
| again | 30 | 99.9, 99.8 | 100, 100 | 99.9, 99.7 |
| again | 25 | 100, 99.8 | 100, 100 | 100, 100 |

The host sent under 5 Mbit/s in the last three. The first row's newer build also had a trace, and a trial price for strain, of which that host had none.

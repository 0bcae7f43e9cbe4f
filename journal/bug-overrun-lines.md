# A line that shrinks untold, or is a token bucket, is overrun

**This is open.** A cap that the user gives was kept in all of these. It is the line's own rate that is exceeded.

| test | how it shows | cause |
| --- | --- | --- |
| `known.limits/untold-overrun` | Lines fall to a fifth, and are still overrun over 10 s later, on two seeds of four. | Not traced. In a like case, a second cut was taken for another's transfer, and the old rate was restored (src/estimate/line_estimator.cpp). |
| `known.limits/restart-overrun` | A node restarts behind a shrunken line, and offers 87% more than it carries. | It starts from the cap that it was told, and its new links open behind a full buffer, so they see no queue. |
| `known.limits/bucket` | Idle members' probes overfill token buckets. | A line that is not yet measured may be probed without limit (src/estimate/prober.cpp). |
| `known.limits/stays-low`, `known.outages/bucket-relapse` | A bucket that comes back is found 15 to 30 s late. | After a cut, each step of a round of probes waits 3.5 s. |
| `known.limits/untold-shrink` | Rates jump half a minute after an untold shortage. | [Room that has crept up is taken in one step.](bug-restless-target.md) |

**Tried.** A trial that bounded the probes ended `bucket` and `stays-low`, but not the breaches among drawn meetings, and is not in. Forbidding such probes left a camera off for good.

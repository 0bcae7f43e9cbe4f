# The daily call's start, on 600 real processes

**The question.** At 5079439 the daily call served 1 to 5% of its pairs on 600 real processes when its cameras came on together, and 99.99% when they came on one by one.
Does the governor bring it through that start? One machine of 32 cores carries only 100 nodes, and the collapse grows with the number of links, so only many machines can tell.
The earlier runs used 48 hosts of 8 cores and one for the record, and 24 were too few. These use the same.

The hosts are virtual machines that others share, and their speed differs by up to a factor of two. A run is valid only if the lab itself was under 10 ms late at the 99.9th percentile.
No run played a wrong, misordered or late frame, or breached a cap.

| code | scenario, seed | pairs served | on time | lowest rate | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- | --- |
| a governor that grants everything | `daily-call`, 1 | 2.8% | 97.86% | 301 | 4.9 s | 29.3 ms, not valid |
| the governor's first trial | `daily-call`, 1 | 99.01% | 99.75% | 400 | 2.8 s | 13.9 ms, not valid |
| | `daily-call`, 2 | 99.56% | 99.92% | 400 | 0.5 s | 10.2 ms, not valid |
| | `daily-call-jolted`, 1 | 84.1% | 98.75% | 400 | 1.6 s | 19.6 ms, not valid |

The first row shows that these hosts do collapse. In the jolted run one host had 6.8 of its 8 cores busy, and was late in 67 of the 100 s. Parity was still 1.7 times its calm level 20 s after the cut had healed.

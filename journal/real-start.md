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

A second cluster played the governor's second trial. It was slower: a host had 4.6 to 4.9 cores busy on average, against 3.7 to 4.4, and several were late for 15 to 45 s. No control was run on it, which was a mistake, so the two trials cannot be ranked by these figures.

| scenario, seed | pairs served | on time | lowest rate | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| `daily-call`, 1 | 54.6% | 97.76% | 400 | 9.8 s | 25.4 ms, not valid |
| `daily-call`, 3 | 74.1% | 98.38% | 400 | 10.7 s | 26.0 ms, not valid |
| `daily-call-jolted`, 1 | 77.8% | 98.06% | 396 | 7.3 s | 25.3 ms, not valid |

## The lab's own packets

Of a host's 5 busy cores, the nodes took 1.5 and the lab 0.7. The rest went to the network between the hosts, and it was busy with 2.6 cores at a seventh of the traffic. The lab sent each datagram on at once, so most had a packet to themselves.
**The question:** if datagrams wait to share a packet, are the runs valid, and does the old code still collapse?

# The daily call against its limits: goals and results

**No goal of the eight is met whole.** All is simulated but for the cores, on seeds 9611, 9612 and 9613, to which nothing was fitted. The daily call is 968410dc, and the others 9160b090.
Figures of 374181e1 are earlier ones, on other seeds. No run played a wrong or late frame.

| | the limit | at 374181e1 | now | goal |
| --- | --- | --- | --- | --- |
| datagrams that a node sends a second | 1,800 | 3,140 | 2,858, 2,820, 2,806 | 2,200 |
| cores a node, on [600 real processes](where-the-time-goes.md#the-brakes-on-spares-and-the-last-figures) | 0.4 of then | 1 | 0.86, 0.93, 0.91 | 0.65, in `call-120` |
| delay, ms: typical; slowest 1% | 34; 78 | 64; 116 | 67, 66, 65; 119, 117, 116 | 56; 100 |
| pairs served with a deadline of 110 ms, % | 99.6 | 63 | 75, 65, 75 | 90 |
| s until 90% of the nodes have every picture | 0.3 | 1.7 | **2.4, 2.6, 1.8** | 0.8 |
| pairs served with 1.7 times the upload needed, % | | 99.7 | 99.3, 99.8, 99.8 | |
| with 1.5 times | | none, at 341 kbit/s | none, at 335 to 342 | 99 with 1.4 |
| upload per useful byte | 1.0 | 1.25 | 1.27, 1.26, 1.26 | 1.20 |
| 2,000 members, seed 9611: rate, kbit/s | 400 | two cameras of four at 100 | **400,** and 99.1% of pairs | full rate |
| their control traffic, kB/s a node | | | 98, from 11 to 14 s after the start | as among 600: 40 from 15 to 60 s |

The start is no quicker, and on two seeds slower than the earlier figure. That was not traced, nor was 374181e1 played on these seeds.
The last row's windows differ, so it does not settle the goal: 600 members also send [over 100 kB/s while they join](where-the-time-goes.md#leads-that-came-to-nothing).

| | designs that were built and measured | what stands in the way |
| --- | --- | --- |
| datagrams | [flows](flows.md); [wide datagrams, and collectors](datagrams.md) | Full symbols, control and repair are over 2,000 a second. Packing the rest takes waiting or concentration, which cost recovery. |
| cores | those three, and [longer turns](datagrams.md#processor-time) | Waking, the kernel, signatures and ciphers are over half, and no other function is over 1.5%. |
| delay | flows; [crowds first, and earlier spares](order-and-spares.md) | With no loss at all the slowest 1% still take 103 ms. A relay costs two last miles. |
| 110 ms | crowds first; earlier spares; [fewer lone trunks, and two ways of dealing out direct copies](lone-trunks.md) | Between Los Angeles and London even a direct copy needs 94 ms of the 100 that the clock leaves. |
| the start | **Only two:** [older links vouch for a new one, and earlier probes](first-pictures.md). | Opening a link across an ocean takes three round trips. Links that are open before the camera comes on were not built. |
| the least upload | **Settings, and no new design:** [seven of them](datagrams.md#the-least-upload). | At 1.32 bytes for a useful one, 1.4 means that every uplink is 94% busy. |
| a useful byte | flows; wide datagrams; collectors | Headers and seals alone make 1.16, and 2% loss needs its repair. None of the three lowered it. |

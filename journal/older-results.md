# Results of older code

All are simulated, and each section names its commit. They are kept because they show why the design is as it is: how much upload it needs, and what each idea is worth.
Later code does worse in some of these scenarios. [The results](../docs/results/README.md) have the present figures.

## The agreed scenarios

`./dev bench` at 1148763.

Each figure is the worst of its seeds. Every promise or expectation that did not hold is listed below.

| scenario | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | seeds passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| call-200 | 100.00% | 99.990% | 99.6% | 400 | 59 | 110 | 1.193 | 5 of 5 |
| churn | 100.00% | 99.940% | 99.1% | 400 | 63 | 112 | 1.196 | 5 of 5 |
| rate-swing | 99.99% | 99.409% | 96.5% | 324 | 60 | 129 | 1.258 | 5 of 5 |
| shared-relays | 100.00% | 99.995% | 99.8% | 400 | 60 | 105 | 1.172 | 5 of 5 |
| slow-tail | 99.82% | 99.907% | 98.3% | 400 | 68 | 117 | 1.273 | 5 of 5 |
| small-call | 100.00% | 99.940% | 98.3% | 400 | 41 | 109 | 1.262 | 5 of 5 |
| storm | 100.00% | 99.942% | 99.2% | 400 | 63 | 113 | 1.202 | 5 of 5 |
| storm-200 | 100.00% | 99.956% | 99.3% | 400 | 45 | 96 | 1.197 | 5 of 5 |
| thousand | 100.00% | 99.990% | 99.6% | 400 | 64 | 113 | 1.192 | 5 of 5 |
| uneven-call | 99.97% | 99.980% | 99.3% | 400 | 55 | 110 | 1.276 | 5 of 5 |

## How much upload it needs

`./dev bench` at 1148763.

The daily call, with every uplink scaled alike.

![How much upload it needs](images/supply.svg)

| upload over demand | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.2 | 0.00% | 99.989% | 99.6% | 233 | 64 | 112 | 1.245 | broke 3 |
| 1.35 | 0.00% | 99.989% | 99.7% | 266 | 64 | 112 | 1.225 | broke 3 |
| 1.5 | 0.00% | 99.991% | 99.7% | 297 | 64 | 113 | 1.215 | kept |
| 1.75 | 100.00% | 99.986% | 99.5% | 400 | 67 | 116 | 1.198 | kept |
| 2 | 100.00% | 99.989% | 99.6% | 400 | 63 | 111 | 1.189 | kept |
| 2.5 | 100.00% | 99.991% | 99.8% | 400 | 59 | 108 | 1.181 | kept |
| 3 | 100.00% | 99.993% | 99.7% | 400 | 55 | 104 | 1.176 | kept |

At 1.2 and at 1.35 times demand, one pair of 23,960 played 97.99% of its 596 frames. An earlier version kept the promise there, and broke it at 1.75.

## How much loss it bears

`./dev bench` at 1148763.

The daily call. Above 5% loss no pair is eligible, so the figures about eligible frames are blank.

![How much loss it bears](images/loss.svg)

| loss, % | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | all frames played | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 100.00% | 100.000% | 100.0% | 400 | 59 | 96 | 1.121 | 100.000% | kept |
| 1 | 100.00% | 99.993% | 99.8% | 400 | 60 | 104 | 1.160 | 99.993% | kept |
| 2 | 100.00% | 99.991% | 99.7% | 400 | 62 | 110 | 1.185 | 99.991% | kept |
| 3 | 100.00% | 99.986% | 99.5% | 400 | 62 | 114 | 1.209 | 99.985% | kept |
| 5 | 100.00% | 99.971% | 98.9% | 400 | 65 | 122 | 1.276 | 99.970% | kept |
| 7.5 | 100.00% | - | - | 400 | - | - | 1.388 | 99.923% | kept |
| 10 | 96.94% | - | - | 400 | - | - | 1.603 | 99.440% | kept |

## How far it goes

`./dev bench` at 1148763.

The daily call's 40 cameras and 12 regions, with more or fewer people. The processor time includes the simulator's own.

![How far it goes](images/scale.svg)

| peers | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | control, kbit/s a peer | simulator's cores a peer | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 100.00% | 99.969% | 99.0% | 400 | 54 | 110 | 1.233 | 202 | 0.019 | kept |
| 200 | 100.00% | 99.988% | 99.6% | 400 | 59 | 108 | 1.209 | 175 | 0.019 | kept |
| 300 | 100.00% | 99.991% | 99.7% | 400 | 58 | 107 | 1.191 | 160 | 0.020 | kept |
| 600 | 100.00% | 99.991% | 99.7% | 400 | 62 | 110 | 1.185 | 177 | 0.021 | kept |
| 1000 | 100.00% | 99.990% | 99.7% | 400 | 64 | 112 | 1.189 | 218 | 0.023 | kept |

**3,000 peers,** for 12 s after warm-up at c7d8af0, kept every promise: 99.999% served, 99.986% on time, 72 and 118 ms at p50 and p99, and 1.224 bytes for each useful one.
What grows is control traffic, to 401 kbit/s a peer, and the median delay. That took 18 GB and an hour of processor time.

## Against other designs

`./dev bench` at d969bb8.

| daily-call, 600 peers | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| random mesh, random combinations | 55.59% | 91.687% | 55.4% | 400 | 86 | missed | 1.742 | broke 3 |
| a server on the best participant's link | 0.38% | 0.549% | 0.5% | 400 | missed | missed | 1.981 | broke 3 |
| a server in a data centre | 100.00% | 99.965% | 98.9% | 400 | 52 | 98 | 1.530 | kept |

| shared-relays, 600 peers | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Tidemesh** | 100.00% | 99.982% | 99.4% | 400 | 59 | 105 | 1.170 | kept |
| its first version (`baseline`) | 100.00% | 99.984% | 99.5% | 400 | 64 | 113 | 1.216 | kept |
| random mesh, random combinations | 34.54% | 87.062% | 35.7% | 400 | 84 | missed | 1.708 | broke 3 |
| a server on the best participant's link | 0.86% | 0.860% | 0.9% | 400 | missed | missed | 1.619 | broke 3 |
| a server in a data centre | 100.00% | 99.993% | 99.8% | 400 | 43 | 87 | 1.327 | kept |
| *the physical limit* | 100.00% | 100.000% | 100.0% | - | 27 | 52 | 1.000 |  |

| slow-tail, 600 peers | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Tidemesh** | 99.71% | 99.901% | 98.1% | 400 | 70 | 120 | 1.274 | kept |
| its first version (`baseline`) | 96.25% | 99.638% | 95.0% | 400 | 72 | 132 | 1.319 | broke 3 |
| random mesh, random combinations | 50.23% | 91.431% | 53.0% | 400 | 88 | missed | 1.747 | broke 3 |
| a server on the best participant's link | 0.25% | 0.497% | 0.4% | 400 | missed | missed | 2.100 | broke 3 |
| a server in a data centre | 5.31% | 69.361% | 53.3% | 400 | 75 | missed | 1.843 | broke 3 |
| *the physical limit* | 100.00% | 100.000% | 100.0% | - | 35 | 78 | 1.000 |  |

## What each idea is worth

`./dev bench` at b78a635.

| daily-call | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **as shipped** | 100.00% | 99.991% | 99.7% | 400 | 63 | 110 | 1.185 | kept |
| gateways and relays chosen with no regard to delay | 100.00% | 99.986% | 99.5% | 400 | 64 | 113 | 1.206 | kept |
| spares for one frame at a time, never mixed across sources | 100.00% | 99.988% | 99.6% | 400 | 63 | 116 | 1.182 | kept |
| gateways forward, and never recode | 100.00% | 99.985% | 99.4% | 400 | 63 | 111 | 1.186 | kept |
| no requests for repair, so parity for everyone | 85.92% | 98.879% | 73.9% | 400 | 62 | missed | 1.488 | broke 3 |
| uplinks send the oldest frame first, not the least slack | 100.00% | 99.991% | 99.7% | 400 | 62 | 111 | 1.190 | kept |
| one tree for each source, not striped | 99.20% | 99.902% | 97.1% | 400 | 64 | 124 | 1.232 | broke 3 |
| no spares on the last hops: requests alone | 97.76% | 99.919% | 98.5% | 400 | 62 | 118 | 1.167 | broke 3 |
| one spare on every frame, for everyone | 100.00% | 99.982% | 99.4% | 400 | 62 | 101 | 1.690 | kept |

| shared-relays | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **as shipped** | 100.00% | 99.975% | 99.2% | 400 | 61 | 108 | 1.171 | kept |
| a full gateway keeps its streams | 100.00% | 99.977% | 99.3% | 400 | 61 | 108 | 1.171 | kept |
| uplinks send the oldest frame first, not the least slack | 100.00% | 99.995% | 99.8% | 400 | 61 | 109 | 1.179 | kept |
| one tree for each source, not striped | 0.00% | 99.948% | 98.2% | 299 | 58 | 118 | 1.264 | broke 3, 4 |
| one spare on every frame, for everyone | 56.07% | 97.808% | 56.5% | 400 | 90 | missed | 1.735 | broke 3 |

| slow-tail | pairs served | on time | watchable | rate, kbit/s | p50, ms | p99, ms | upload per useful byte | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **as shipped** | 99.65% | 99.903% | 98.3% | 400 | 69 | 119 | 1.274 | kept |
| spares for one frame at a time, never mixed across sources | 99.26% | 99.882% | 97.8% | 400 | 70 | 128 | 1.257 | broke 3 |
| gateways forward, and never recode | 99.79% | 99.909% | 97.9% | 400 | 70 | 120 | 1.273 | kept |
| no spares on the last hops: requests alone | 96.54% | 99.754% | 96.3% | 400 | 69 | 132 | 1.211 | broke 3 |
| one spare on every frame, for everyone | 97.95% | 99.757% | 95.4% | 400 | 70 | 123 | 1.737 | broke 3 |

# How big is a generation?

**Decision:** one frame, cut into as few equal symbols as fit a datagram. A frame of more than 32 symbols (41 KB) is
cut into several generations. Plain symbols go first, and spare ones are rows of a Cauchy matrix where they can be.

## The problem
Network coding is usually described with generations of 32 to 128 packets, where a spare packet costs a few percent.
A live frame is nothing like that. These are the four traces in `lab/traces` (400 kbit/s, 30 fps, 1,800 frames each),
with the 23 bytes of the frame's seal added before cutting into symbols of at most 1,296 bytes:

| trace | median frame | median key frame | 1 symbol | 2 | 3 | more | most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| handheld-h264 | 1,587 B | 4,211 B | 17% | 80% | 1.5% | 1.1% | 5 |
| handheld-vp8 | 1,530 B | 9,297 B | 19% | 79% | 1.1% | 1.6% | 12 |
| headset-h264 | 1,496 B | 5,161 B | 34% | 57% | 6.9% | 2.9% | 5 |
| headset-vp8 | 1,306 B | 8,267 B | 50% | 21% | 26% | 3.4% | 8 |

The mean is 1.86 symbols, so one spare symbol on every frame costs half as much again. The tempting way out is to let
a generation span several frames.

## One frame against several
`build/bench/bench_generation_size` sends the traces 100 times (720,000 frames) over one hop that loses 2%, through the
real decoder. It gives long generations their best case: plain symbols leave at once, so only a frame that lost one
waits, until the generation's last frame and its spares are sent. "Waited" is the share of frames saved only that way.

| frames | spares | extra bytes | lost | waited | longest wait | lost, in runs of 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0 | 0% | 3.674% | 0.0% | 0 ms | 2.58% |
| 1 | 1 | 52% | 0.115% | 0.0% | 0 ms | 1.71% |
| 1 | 2 | 104% | 0.004% | 0.0% | 0 ms | 1.16% |
| 1 | 3 | 157% | 0.000% | 0.0% | 0 ms | 0.78% |
| 2 | 1 | 30% | 0.229% | 1.8% | 33 ms | 1.93% |
| 2 | 2 | 61% | 0.012% | 1.9% | 33 ms | 1.41% |
| 2 | 3 | 91% | 0.000% | 1.9% | 33 ms | 0.97% |
| 4 | 1 | 16% | 0.478% | 2.4% | 100 ms | 2.06% |
| 4 | 2 | 33% | 0.040% | 2.8% | 100 ms | 1.59% |
| 4 | 3 | 49% | 0.003% | 2.8% | 100 ms | 1.18% |
| 8 | 1 | 9% | 0.955% | 2.4% | 233 ms | 2.13% |
| 8 | 2 | 18% | 0.140% | 3.1% | 233 ms | 1.69% |
| 8 | 3 | 26% | 0.017% | 3.3% | 233 ms | 1.31% |

- Length does save parity. To lose about 0.12% takes 52% extra with one frame and 18% with eight. To lose about 0.004%
  takes 104% with one frame and 49% with four.
- It pays in the one thing that we lack. About 2-3% of frames wait, as many as the whole 2% that promise 3 lets
  a pair miss; and since frames play in order, those behind them wait too. Four frames cost up to 100 ms of a 150 ms
  deadline, so only two are thinkable.
- Two frames buy little: 0.23% lost for 30% extra, at a wait of 33 ms. A request to a neighbour 20-30 ms away and
  back repairs the same loss as soon or sooner, and costs only the 2% that was lost.
- Runs of loss defeat every row. With runs of three, tripling one frame's spares only halves its losses, because
  they are lost in the same run. Spares must take **another path**, not follow on the same one.

So the generation is one frame, and thrift has to come from asking for repair and from choosing who gets spares.

## How big is a symbol?
Worked out from the traces, with 64 bytes of IP, UDP, link and symbol header for each datagram and one symbol in each:

| largest symbol | symbols a frame | headers and seal | one spare a frame | frames hit by 2% loss | padding if all were full size |
| --- | --- | --- | --- | --- | --- |
| 400 B | 4.70 | 19.5% | 25% | 8.9% | 12% |
| 600 B | 3.30 | 14.1% | 34% | 6.4% | 18% |
| 1,000 B | 2.20 | 9.9% | 48% | 4.3% | 31% |
| **1,296 B** | 1.86 | 8.6% | 57% | 3.7% | 44% |

Small symbols make a spare cheap, but everyone pays their headers, in 2.5 times the datagrams, and datagrams are what
costs CPU. Most last hops carry no spare, so the largest symbol wins. The last column is the trap: symbols of one
fixed size would be 44% padding. Cutting each frame into *equal* symbols leaves 0.03%.

The seal's 23 bytes are a full 16-byte tag and a 7-byte header (`src/wire/frame_seal.cpp`). That is 1.4% of video, and
29% on top of an 80-byte frame of speech.

## Which coefficients?
Random weights sometimes repeat what the receiver knows. Repairing a four-symbol frame with exactly as many spares as
it lacks, a million times each:

| symbols lacking | pseudo-random weights, none zero | rows of a Cauchy matrix |
| --- | --- | --- |
| 1 | 0 failed | 0 failed |
| 2 | 3,904 failed | 0 failed |
| 4 | 3,866 failed | 0 failed |

Both are named by a seed and cost the same, so seeds below 256 are Cauchy rows and the rest are pseudo-random.
A relay that holds only part of a generation recodes with random weights, as it must.

## What it costs
`build/bench/bench_frame_path`, median of three, on one core of an otherwise nearly idle Xeon. Decoding includes the
generation's one allocation.

| microseconds | speech, 103 B | usual frame, 1,600 B | key frame, 10 KB | 32 symbols, 41 KB |
| --- | --- | --- | --- | --- |
| decode, nothing lost | 0.04 | 0.11 | 0.90 | 12 |
| decode, one symbol replaced | 0.04 | 0.33 | 1.6 | 17 |
| decode, every symbol coded | 0.21 | 0.56 | 6.6 | 146 |
| recode one symbol | 0.21 | 0.27 | 0.70 | 4.7 |
| open the seal | 0.30 | 0.64 | 2.5 | 10 |

Playout adds 0.04. At 1,400 frames a second that is about 0.1% of a core, and the seal costs more than the code.
Decoding a frame of coded symbols costs five times as much a byte at 32 symbols as at 8, and that growth is
the reason for the limit.

The decoder keeps its rows fully reduced, and works out from the weights alone whether a symbol is new, so a useless
one costs no pass over its payload. ISA-L's `gf_vect_mad` is wrong under 64 bytes, so only its `ec_*` functions are
used; a test checks them against a bit-by-bit reference at every length from 1 to 1,296.

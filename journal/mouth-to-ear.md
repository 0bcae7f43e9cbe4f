# Mouth to ear

**Decision:** the page asks for the smallest output buffer, mixes speech itself on the audio thread, and works off spare delay by leaving out single
periods of the voice. It still waits for 99% of packets. The overlay is unchanged.

## The problem
The page said "47 ms" while a beep took 187 and 199 ms from one browser's microphone to another's loudspeaker (`web/bench/delay.ts`: Miami to
Washington through a relay, 2% loss). The figure shown was the overlay's alone. Most of the rest was ours to cut:

- With `latencyHint: "interactive"` Chromium held 33-39 ms of sound. With `0` it holds 9.
- Sounds were scheduled 12 ms ahead, to be safe. A worklet that is posted samples needs one buffer and 3 ms.
- **Delay went up at every late packet and came down only beyond 60 ms**, because the only way down was to drop a whole packet, which clicks.
  Now 2.5 to 10 ms are left out at the voice's own period, at most ten times a second, as WebRTC's NetEQ does. A gap is filled by the same means.

## Options
Medians of 30 beeps, three runs each, taken in turn on a shared host. *Filled in* is the share of speech that had to be made up.

| | mouth to ear, ms | filled in |
| --- | --- | --- |
| before | 187, 199 | silence, not counted |
| **waiting for 99% of packets** | **139, 141, 144** | **0.7-0.9%** |
| waiting for 95% | 122, 125, 130 | 1.6-1.9% |
| 99%, and a spare with each packet of speech | 99, 118, 122 | 0.2-0.3% |

Four more runs of the chosen one gave 137, 141, 142 and 143 ms, with 146-156 at the 95th percentile. The page's own figure at the end of those
runs was 142-148. Sound was from 18 ms behind the picture to 17 ahead; in one earlier run a beep was 56 behind.

Waiting for 95% doubles what is made up for 16 ms, and 150 is met without it.

The spare is the best of the three to listen to, and we expected to keep it (`relay: try a spare with every frame of speech, where upload is idle`).
But it took small-call.toml's useless bytes from 2.7, 2.1 and 3.9% to 5.2, 4.6 and 6.4%, and its upload from 1.24-1.26 to 1.29-1.31. In call-200.toml, where
no upload is idle, it changed nothing. So it would cost small calls and not help the call that matters. It was taken back.

Repeating the last packet inside each new one, as RTP's redundancy does, was not built: a node hands frames over in order, so the copy would wait
behind the very repair that it was to replace.

## What the figures leave out
The devices are stand-ins. A real microphone and loudspeaker add their own delay, and some systems give no buffer under 10 ms. A computer that lets
the small buffer run dry for 0.5% of four seconds gets the usual one, and its 27 ms, [until that has passed](page-buffer.md). A longer path adds what it is longer.

## The limiter
`DynamicsCompressorNode` looks 6 ms ahead and raises quiet sound. Ours looks only at the block in hand, so it adds no delay and leaves one voice as it is.
The first version turned down just enough, and so flattened each new peak; it now turns down 15% more.

## Two things that we guessed wrong
- Speech used to wait for its picture however late that was. On an overloaded host the new figure in the header read 1,075 ms. Speech now waits
  100 ms at most, and a packet that a stalled decoder has held past its time is dropped.
- In Firefox 153 with PulseAudio, calling `getOutputTimestamp` for each packet froze the page within two seconds, in most runs. The first test had passed by
  luck, and a run on two busy cores showed it. Firefox is no longer asked, and 40 ms is assumed.

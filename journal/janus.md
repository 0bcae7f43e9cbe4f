# Beside Janus

Debian's Janus 1.1.2 is a real forwarding server for WebRTC. `bench/janus.sh` holds the same small call through it and through Tidemesh.

**Janus wins on delay once there is loss:** at 5% its median is 33 to 49 ms lower, and at 2% its 99th percentile is 34 to 60 ms lower.
It also needs nothing installed by those who join. **Tidemesh wins on frozen time, frame rate and the busiest machine's upload.**
They make opposite choices: our page waits for repairs, and Chromium's WebRTC mostly does not.

## The call
Four Chromiums in Miami, Washington, Chicago and Miami each send 640x360 VP8 at 400 kbit/s and watch the other three. One talks. A fifth,
well-connected machine in Miami is Janus's server, or in Tidemesh a member who watches nothing. Delays, 2 ms of jitter and the loss on
each path are the same. So is the camera, which shows a bar code of the time, and the code that reads it back from the screen.
Janus has its defaults, with retransmission and Opus repair on. A freeze is a gap of over 183 ms, as in WebRTC's own statistics.

## Results
Ranges over four runs: three of 25 s on a busy shared host at `588b9b8`, and one of 20 s on a quiet one at `aa55538`.

| loss | | camera to screen, median | 99th percentile | frames a second | time frozen | busiest upload, Mbit/s | all upload |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0% | Janus | 85-110 ms | 119-154 ms | 25.1-29.5 | 0% | 5.3-5.4 | 7.2 |
| | Tidemesh | 67-90 ms | 119-166 ms | 28.9-29.9 | 0% | 1.6 | 5.7 |
| 2% | Janus | 82-106 ms | 130-147 ms | 23.9-25.5 | 1.7-2.4% | 5.3 | 7.1-7.2 |
| | Tidemesh | 99-116 ms | 176-198 ms | 28.1-29.0 | 0% | 1.7 | 6.0 |
| 5% | Janus | 93-109 ms | 171-209 ms | 16.7-17.5 | 19-22% | 5.3-5.4 | 7.2 |
| | Tidemesh | 130-147 ms | 179-204 ms | 28.7-29.6 | 0.1-0.5% | 1.9-2.0 | 6.5 |

## How far to trust it
- Among four people Tidemesh sends straight from each source, over one lossy path where Janus has two. That is a true advantage, but it
  says nothing of a large meeting. For that see [the simulated servers](servers.md).
- Our WebRTC client is plain. One that asks for a longer jitter buffer would probably trade Janus's lead in delay for fewer freezes.
- Our client plays Janus's picture and sound in separate elements, and we did not measure their sync. Tidemesh's 99th percentile includes
  the talker's picture, which waits for the speech.

## Two mistakes, both in our favour
The first runs gave Janus 23 to 25 frames a second with no loss at all, while WebRTC's statistics said that it decoded 30.

- With only video moving, Chromium refreshes 30 times a second, and our reader, running at that rate, missed frames. A blinking dot
  now makes it refresh fully, for both systems. The next run gave Janus 29.3.
- Our emulated jitter reordered packets, as the lab's does. WebRTC took that for loss, sent about 350 needless repair requests a stream in 30 s,
  and the server uploaded 6.3 Mbit/s instead of 5.3. Janus's paths now keep order; Tidemesh's still do not.

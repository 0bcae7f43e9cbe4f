# A guest's camera under loss

**Decision:** a guest cuts each frame into symbols, adds repair for the loss that its host reports, and deals them out over three more connections (a5df9e1a). [One open lane](guest-camera-carrier.md) has since replaced those.

## The problem

Once the lab's guests had a browser's congestion window, guests' cameras made up nearly all the unserved pairs of `browser-small`. There are two causes.
At 2% loss the window falls to four packets, which a key frame overruns. And a lost packet is sent again too late for a frame that still has the overlay to cross.

## Each change by itself

Simulated: 19 members and 20 guests, nine cameras of 400 kbit/s, of which two are laptops' and two cellular guests'. Each cell has seeds 11 and 12.

| lanes | repair | pairs served | longest freeze | mean camera rate |
| --- | --- | --- | --- | --- |
| none | no | 81.9, 67.3% | 471, 537 ms | 400, 400 |
| none | yes | 70.5, 64.6% | 1,333, 1,803 | 371, 324 |
| 3 | no | 90.1, 77.5% | 208, 205 | 400, 400 |
| 2 | yes | 94.2, 91.5% | 339, 268 | 400, 400 |
| **3** | **yes** | **99.1, 98.5%** | 332, 165 | 400, 400 |

Repair alone is worse than nothing, since it fills the window further.

Real: one guest behind a symmetric NAT, 60 ms from its host, at 2% loss, sending about 400 kbit/s for 20 s. These are the frames that the host played.

| | 0.2.0, busy cores | now, the same busy cores | now, quieter cores |
| --- | --- | --- | --- |
| Chromium | 565 of 600 | 584 of 595 | 600 of 600 |
| Firefox, which encoded under ten frames a second | 50 of 93 | 153 of 162 | 176 of 176 |

## Options that were not built

- **The host acknowledges what it has not received,** so that the window never closes. One more connection would do, but the browser would have no congestion control left at all.
- **The host's bundles and mixes, in reverse.** A mix is cheap because it spans many streams. One camera has a frame every 33 ms, so a mix would hold one frame or come late.

## Bounding the sum

The lanes share one camera target, there are four at most, and repair is at most as much again. That was not enough: with speech and headers, 400 kbit/s become about 1.2 Mbit/s, and guests on 1 Mbit/s offered up to 20% more than their lines carry.
The host now asks for no repair while frames queue for 15 ms (955b1e68). Of five chaos seeds that had shown it, four broke the cap just before that change and one after, by 2.2%. `browser-small` served 99.7 to 100% on seeds 1 to 4, against 99.5 to 100%.
Lowering such a guest's camera rate and keeping the repair might serve it better, and was not tried.

## What we guessed wrong

**That a symbol which arrives was not lost.** The browser sends it again, too late to be of use, so the host saw almost no loss and turned repair off for near guests. Pairs served were 84%. Counting a symbol as lost once it is 20 ms behind its successor made that 98%.

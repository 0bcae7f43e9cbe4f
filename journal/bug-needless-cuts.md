# Rates are cut where full rate might fit

**This is open.**

**How it shows.** When the audit's four strongest members leave or are capped, cameras stay a tenth under their ceiling, though the rest have twice the upload that full rate adds up to.
`limits/thin-relays` is that stretch in the simulator: on three seeds the slowest camera rests at 335 to 376 kbit/s, and every promise holds.

**Cause.** With headers, parity and a share for key frames, relays of 5 to 10 Mbit/s are then at the goal of 0.9, so the limit itself is at or under the ceiling. The target only follows it.

**Tried.** The same three seeds with the rate fixed at 400. Two keep promise 3. The third, which is the one cut furthest, breaks it: six pairs, the worst at 96%.
So a bolder goal would trade promise 3 for the rate, as it [did before](thin-relays.md#taken-back). The cure is to carry the same with less upload, and none was found.

**Tests.** `known.limits/thin-relays`. Three more are what an earlier design promised, and the [present one](one-price.md) does not:

| test | what it asks | what happens | why it was left |
| --- | --- | --- | --- |
| `known.rush-of-repairs` | A queue of 7 ms or a rush of repairs cuts nothing, and the peak while routes form cuts little. | They cut to 364, 329 and 284 kbit/s. | Repairs and queues are how a rate answers more loss within 2 s, which another test asks for. |
| `known.hopeless-minority` | Viewers for whom even the floor is too much do not cut a camera, unless they are most of its audience. | Any quorum cuts it to its floor. | They get more of their cameras for it. Leaving them out was not tried. |
| long batches | A node is back at its usual batch 500 turns after its machine has room. | After an overrun it stays doubled for 10 s, which adds about a millisecond to each hop. | Mended: the batch is now held long only while the node is [strained](local-health.md). |

A stray viewer no longer cuts a camera in a small meeting, as it once had to: no one member's word may.

**Found by** the audit, before b8965d0. The outside check of the promises showed it again.

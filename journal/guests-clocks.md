# A guest's clock

**Decision:** a host takes a guest's last hop to be even once it has been seen idle, and the two wall clocks are witnesses. Until then, and under `--prove-deadline`, the guest keeps the proof.

This rule now covers only what a guest sends. What it plays rests on [a probe](guests-probe.md).

## The problem
A guest took the early bound of its host's clock, both for what it sent and for what it played. That costs half a round trip at each end: 45 to 50 ms between two cellular guests.
A pair is eligible with a floor of up to 90 ms, so promise 3 could not hold. In `browser-small` the worst window of four seeds served 94.9% of pairs, and 99.2% in a trial with the clocks at the middle of their bounds.

## Options
`quick/guests-clocks` puts 20 guests behind file transfers that began before they came, and three on lopsided lines with right wall clocks.

| rule | late frames there | |
| --- | --- | --- |
| the proof | not run | It cannot keep promise 3. |
| always the middle | not run | It is late by half of any queue that was there first. |
| the middle for good, after floors within 3 ms for 8 s | **292,** on 4 seeds of 6, by up to 11 ms | |
| **the middle while floors are within 0.5 ms for 8 s, or within the cube of the time beyond** | none on 12 seeds, those four among them | No queued guest was ever trusted. |

We guessed that the members' 8 s would do. But they have many links that vote, and a load probe. Cubic's plateau on a fast line stays within 2.5 ms for 8 s, and a host that timed acknowledgements by its batch saw round trips only in steps of 2.5 ms.
It now times them by their arrival. The plateau moves as the cube of the time, so the tolerance grows that way, to 5.7 ms at 16 s: a noisy line only waits longer. Until then trust can be taken back, and the page widens its bounds at once.

## The cost
A guest on a lopsided line whose wall clock is wrong can now play a frame late, as a member can. So can one behind a queue that keeps perfectly still and leaves its round trip under 75 ms. A member's load probe would mostly find that queue, and guests have none.
The same rule is not yet timed against a real browser behind a real queue.

A guest whose new host has timed it for under 8 s is back on the proof for that long.

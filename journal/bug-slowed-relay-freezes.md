# A member whose last mile turns slow can lose a camera for seconds

**This is open.**

**How it showed.** In `slow-tail` eight relays get 48 ms more on their last mile. One of them then froze on one camera for 6.8 s, which outlasts the grace, and played 89% of it. At 7298e93 two played 84 and 90%.

**Cause.** That run was not traced. Freezes of 3 to 4 s were, in a meeting of 127 with four cameras in which ten relays are slowed.
- A slowed member that takes a stream from another slowed one gets nothing in time.
- The ages that slowed gateways quote take over a second to rise, and their load falls. So it often moves to another of them.
- A link that opens through the longer last mile knows its clock to only 80 to 130 ms. Such an upstream was not taken while the old one still answered. After 1.5 s it was given up and avoided, even if it was the source itself.

**Test.** `known.slow-tail` allows these relays 80%. For everybody else its floor is 90% again.

**Tried.** On four seeds of the small meeting, whose longest freezes were 3.0 to 3.9 s:
- Taking the new upstream with all its doubt once nothing has come in time for two deadlines: 2.8 to 3.3 s. But the worst pair of `limits/starved` then played 24 to 56% in four runs, against 49 to 62% in three without. Not kept.
- On top of that, letting such a viewer move again without its least stay of 0.9 s: 2.8 to 4.6 s, and as many frames missed.

Nothing has been tried for the stale quotes.

**Found by** playing `slow-tail` once its [slow viewers](bug-slow-viewer.md) were mended.

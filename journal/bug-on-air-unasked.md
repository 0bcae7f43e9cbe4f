# A tab put its camera, microphone and screen on the air unasked

**How it showed.** Another site sent a guest's tab to the guests' page with its own invitation, and saw and heard her with no click. A member's tab that was left
open sent all three to the node's next meeting, and showed the first meeting's chat there. Yesterday's tab went on sending while today's showed everything off.

**Cause.** A tab remembered what was on, but not in which meeting or when. The local API did not say which meeting a node was in, or what other clients sent.

**Fix.** `web/src/sitting.ts`. What is on outlasts only a reload, in the same meeting, within a minute. A minute without a word from the node or host, by the wall clock,
turns it all off; that covers a computer that sleeps, whose connection never closes. `status` names the meeting, and the page reads that before it sends anything:
if it has changed, the page loads afresh into the lobby. `status` also says which tracks other clients hold, and the page shows that in a notice that cannot be dismissed.

**Tests.** `page.on_air`, and the last of `page.guest_faults`.

**Cost.** After an outage of over a minute, or a step of the wall clock that large, people turn their devices on again. A reloaded page shows the lobby until the node's
first answer. `status` has three more fields.

**Attacked.** By reading: a changed fragment, a duplicated or restored tab, and a reload while the node is down all lead to the lobby, or carry on only within the minute. But a page that the browser keeps for its Back button
is never loaded again, so the next site could have gone back to it with the devices on. They are now turned off as it is put away. The test raises that event itself: no browser was seen to keep the page.

**Found by** the review of b8965d0, in its part on the clients.

# The page says only what it has measured, and a click lands where it was aimed

**Decision:** every claim comes from a measurement of the last seconds, through one function that looks for the worst thing first.
A button shows what is on the air *or will be*. A list holds still at and above the pointer.

## The problem
A new user's trial of 0.2.0 found some twenty false words and unasked actions. They had four causes.

| cause | what it did |
| --- | --- |
| The last status was taken for the present one. | "Linked" and "Your video goes out" with the node stopped. That rate was the target, and not what was sent. |
| Green was the default, left only for three named states of a stream. | *Connected* while every frame was missed, since such a stream is "connecting". Misses were counted from the node's start, so a good hour hid a dead minute. |
| A button showed the track, and a press toggled something else. | With a busy device the button said *Unmute* both before and after a press, and the second press was a retry. Plugging anything in then put it on the air. |
| Lists closed up at once, and notices pushed the whole page down. | A double click on *Admit* let in two. |

## Claims
`ui/verdict.ts` goes from no connection, through speech and video, down to the delay. `play/reception.ts` turns the node's totals into the last 10 s.
A guest who is too far has nothing to count, since its host sends nothing that cannot be in time, and silence looks the same. So it compares its round trip with the deadline.

A screenshot then showed *Clear* in Health beside a tile that said "Picture held". The node had delivered 99% of the frames, but those after a gap make no picture, so the page now counts them as missed.
Judged by its worst camera, the header of a call with forty was then amber for one held tile. It now goes by all video together, and by the worst speech.

We expected a member's node to count the misses in every case. Then we dropped every datagram over 140 bytes on the way to a real node and a real guest, for 21 s, while somebody spoke.
Both still said *Connected*: a miss is a gap in frame numbers, and there is none until a later frame comes. A camera never pauses, so 8 s without a frame now counts as lost.
For speech the page can only stop being green, and say "no sound". To know, the upstream would have to tell of its newest frame's number, in a message small enough to pass.

We first wanted to disable the controls whenever the node had been silent for 3 s. A busy page stalls that long by itself, and would have dropped presses.
So silence only withdraws claims. A press is refused, with an answer, only when the line is really down.

## Devices that will not start
| option | why not |
| --- | --- |
| Forget the wish when the device fails. | The commonest failure is the browser's permission. People allow it in the address bar, and expect to be heard. |
| Keep the wish for a minute. | One more timer, and in that minute the button would still be wrong. |
| **Show the wish:** an amber *Cancel*, and a notice with *Try again*. | Chosen. One flag, `wanted`, is both what the button shows and what a press toggles. A wanted device's button is never disabled. |

## Lists
| option | why not |
| --- | --- |
| Ignore the second click of a double click. | It leaves the worse case: another chair admits somebody just as you press *Refuse*. |
| Ignore a click on a row that has just moved. | The chair must notice that nothing happened. |
| Freeze the panel while the pointer is over it. | A mouse that is left there would hide every new hand. |
| **Hold what is at and above the pointer,** for 2 s after it moved and for as long as it rests on a button. | Chosen. Whoever has gone stays as a grey row with no buttons. Everything below, and every count, stays live. |

The first option is kept too, for the whole page: the second click is dropped if it falls on another button than the first. That mends the siblings, such as
*Remove from the meeting* with *Remove* under it, and on a phone *Join meeting* with a control under it. Notices moved from the top of the page to under the tiles, where they move no list.

A second click on the same button was let through at first. So a double click on *Mute* left the microphone on, and one on *Download* cancelled it at a guest and saved two copies at a member.
It is now dropped too, but for a pager's. The price is that a press cannot be undone within the system's time for a double click, except by a third click.

## Keys that were meant for something else
A walk through the page in Chromium showed two. After a click on *Send*, the word "move" turned the microphone and the camera on, since the focus was on a button.
And one press of the down arrow after a click on *Locked* went round to *Open*: a guest who was locked out came in, and stayed in.

| option | why not |
| --- | --- |
| Shortcuts need a modifier. | It changes keys that people have learnt. |
| *Send* gives the focus back to the box. | It leaves the paper clip, *Download* and a click on a message, and brings up a phone's keyboard. |
| **A letter typed anywhere in the chat goes into the box.** | Chosen. The price is that M does not mute from there, as it already did not from the box. |
| The door's arrows stop at the ends. | The up arrow would still admit a whole waiting room. |
| **The door's arrows move, and Space or Enter chooses.** | Chosen, though a browser's own radio buttons do otherwise. |

*Ask a question* had the first fault too, and now puts the focus in its box.

## Events
Being made a chair, or a press that was not done, are not states, so `news.ts` shows them for 12 s. *Let speak* now always gives the order to unmute, whose id is what tells the other page.
A refusal at the door is a removal in the log, so the tab remembers how far in it had been. A tab that does not know says both.

**Tests.** `page.truthful`, `page.devices`, `page.keyboard`, `page.phone`, `page.words`.

## When a page turns its devices off
| what | what the page does |
| --- | --- |
| The page is out of the meeting for over a minute, the computer sleeps that long, or the browser keeps the page for its Back button | Turns your camera, microphone and screen off, and says so. Losing all the other people counts as being out, even if a node that only relays is left. Guests are people, and so is a node that sends a camera or a microphone. A host may wait alone for the first to come. |
| Half of the meeting or more, or of its people, have been lost at once for over a minute, and the first of them is back | The same: you were on the smaller side of a cut. The page cannot tell just when they were lost, so 35 s can be enough. On the larger side the meeting has gone on, and devices stay on. |

# A chair with only a browser

## The problem

A coordinator appointed a guest, and got half a chair: never muted, and with no controls. The first mend refused such appointments. But the people who chair are often those with a locked laptop or a phone.

An order is more than its verb. It names its author's appointment and all the orders that it replaces, and a lock comes with a roll that is drawn from every badge. A page has none of that.

## The options

Only the last was built.

| design | for | against |
| --- | --- | --- |
| The host signs for its guest | Least code. | Any member would chair for as long as it hosts a chair, or says that it does. |
| The page holds the log, in WebAssembly | It would trust its host with nothing. | A phone would fetch all orders and badges, again at each new host, and could still be shown only a part of them. |
| **The host drafts, and the page checks and signs** | The drafting is the code that a node uses for its own chair. Other nodes see ordinary orders, and no rule of the log changes. | The host chooses what is on a roll. |

The page reads the kind of each draft, whom it is about and what it says, and signs nothing that its user did not ask for.
*Admit all* is the one case in which an honest host drafts more than that, since people keep coming to the door. The page then signs for those whom it showed or counted, and leaves the rest.

An entry's id does not depend on its signature. So the pages of a roll can name their closing before it is signed, and any order takes one round trip of drafts and one of signatures.

The key of a new link is drawn by the page, and the host sees only its public half.

A node answers its own user once the order is on its disk. A page has no disk, and its host may never come back, so it is answered once another member holds the order.

Amendments are left to chairs with nodes. They admit people, and nobody asks for them, so a page that signed them unasked would let its host admit anybody at any time.

## The Record button

The page could record itself, with `MediaRecorder`, and that would serve Windows too. But it gets only the tiles that it shows, a hidden tab paints nothing, and a crash would lose the file.
So the button runs the recorder that there is, as a child of the node. It is asked for by the page's own form, and not by the local API, which guests share a part of.

# When every node loses its state folder at once, the meeting is black for half a minute

**This is open.**

**How it shows.** In chaos seed 24000133 all 30 nodes crash and come back with empty disks. They find each other at once, but no frame is played until 30 s later. Then the call goes on.

**Cause.** The meeting's first entry, which names its organiser, is lost with all the other orders. A node that lacks that entry knows that it has not caught up, and takes no word for it from another who lacks it too.
With nobody to ask, `CatchUp` gives up after its usual 30 s.

**Test.** `known.chaos/24000133`.

**Tried.** Letting nodes that have nothing believe each other after the 2 s of their search. That seed then keeps every promise.
It was not kept, because a node cannot tell this from a door that is slow or cut off for a moment. Newcomers would [again be admitted with no orders at all](bug-served-before-catching-up.md),
and a removed member who says that it has nothing would be served after 2 s. Asking for many who agree does not help, as keys can be made up. No test had shown that price, and now `CatchUp.OneWhoHasNothingWaits*` does.

**Found by** a fixer, among fresh seeds of `chaos`.

# Two of the page's tests failed when ten browsers' tests ran at once

**How it showed.** In [the new order](bug-idle-cores.md) the browsers' tests come together at the end. In one run `page.picture` had an uncaught exception, as a frame's timestamp was out of range for a decoder's chunk. And in `page.guest_chat` the guest's first message stayed in the box.

**Cause.** Neither was reproduced. Where that timestamp came from is not known. For the second, by reading, the page had no host as Enter was pressed, and then rightly keeps the words.

**Fix.** The page drops a frame with such a timestamp. The guest's test presses Enter until its first message is taken, as it does for its second, and still asks for exactly two. Each browser's test reserves six cores.

**Test.** None of their own.

**Cost.** The tests take a minute or two longer.

**Found by** the tests.

# Words typed after a reload turned the microphone and camera on

**Found by** a tester of the clients.

**How it showed.** A captioner typed "We ", reloaded, and typed "move the". Both devices went on, 5 times of 5. So they did from the chat.

**Cause.** The page kept the box that was being written in only in memory.

**Fix.** The tab remembers it. The first letter opens the chat again, if that was the box.

**Test.** `page.keyboard`, in Firefox too.

**Cost.** After such a reload the shortcuts need Escape or a click first, as they did before it.

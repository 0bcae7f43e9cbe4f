# A file that was being handed in was lost at a reload

**Found by** an earlier round of testing, which listed it as a known issue and did not record whose find it was.

**Cause.** Its bytes were only in the page's memory. A guest whose host had died with the only copy then left a message that named a file which nobody had.

**Fix.** The page keeps each file in IndexedDB until its node has it, or for a guest until it is *Sent*. The next page hands it in again if its message is in the chat, and else offers it. It does not send it unasked, since the message may be on its way. A lock for each file keeps a second tab off it while the first lives.

**Test.** `page.reload`.

**Cost.** A copy in the browser's store, for 12 hours at most. Where that is blocked, a file lasts as long as its page.

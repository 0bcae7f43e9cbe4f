# The page left out those who attend with no page

**Found by** a tester of the pages.

**How it showed.** A node with `--name` and no page was in the attendance and in *Reception*. The header did not count it, *People* said that it was only relaying, and the lobby said that nobody was there. A large meeting did count it.

**Cause.** In a small meeting the page counted by the flag that only a page sets.

**Fix.** It counts whom its node lists as joined, and so does a guest's lobby. Such a person still gets no tile until they send.

**Test.** `page.header_count`. Five of the page's tests had held the old count, and now hold the new one. `page.large_meeting` puts its nine relays under `relays`, as a node does.

**Cost.** An office that lends its upload with `--name` shows as a person, as it did in the attendance. `--relay` is the flag for that.

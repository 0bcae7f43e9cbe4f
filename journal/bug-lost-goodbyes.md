# A guest who had left passed a later lock

A tester of the pages found it, with real nodes and browsers. A guest leaves without pressing *Leave*, a chair locks the door, and the guest opens the link again and is in.

There were two causes.

- The goodbye was stored only at `pagehide`. Chromium fires none when it is terminated. Firefox fires it, but the goodbye was missing after 6 of 16 reloads, closings and departures. It probably cuts the handler short; that was not proved.
- The browser kept one goodbye for all meetings, so a visit to another wiped it.

Now each meeting has its own, and a page that is in stores a spare one every second. The next page that joins gives the spare. So a browser that crashes is treated like a tab that was closed: it passes a lock that it was in under, and waits at one that came just afterwards.

At first that put out a guest who was in under a lock, if Chromium crashed within a minute of it. A tester who checked the mend found that. Chromium saves `localStorage` about once a minute, so the spare on its disk was from before the lock. Now the first spare under each closing also goes to IndexedDB, which is written at once.

The tests are in `web/test/visits.test.ts`.

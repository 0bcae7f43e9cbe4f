# A typist's last line went with the tab

A tester of the pages found it. A typist pressed Enter and closed the tab half a second later. `tidemesh transcript` lacked that line, and exited 0.

Lines went out only on a timer of 1.2 s. Now Enter sends at once. The test is in `web/test/visits.test.ts`.

A line that is still open, or was typed during a break, still goes with a tab that is closed. No mend of that has been tried.

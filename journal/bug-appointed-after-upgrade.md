# After an upgrade, appointing a deputy a second time undid its earlier orders

**How it showed.** With an older program a deputy was dismissed, appointed again, and locked the door. All upgraded. The organiser came back from a backup that lacked the appointment, and gave it again. The door was open.

**Cause.** Older orders name no [term](bug-void-order-returns.md), so they rest on an appointment that has none. The new appointment took its place in the log.

**Fix.** The latest appointment with no term is kept beside one that has a term. Orders with none are judged by it, on nodes and by guests.

**Tests.** `Doors.AlsoIfAnOrganiserWhoHasNotHeardOfThatAppointsItOnceMore`, and `guest_slander.test.ts`.

**Cost.** At most one more entry for each chair. No byte of an entry changes.

**Not taken.** Judging all orders with no term by their stamps. Void ones would return, and the first holder of the organiser's key still gives such orders.

**Found by** a tester of the fixes to the meeting's record.

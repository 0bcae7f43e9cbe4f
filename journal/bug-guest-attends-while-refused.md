# A guest was in the attendance for all the time in which there was no room for it

**How it showed.** A guest's host left, and nobody else had room for 330 s. Once the guest was back, its one row had no gap, and the time of leaving that had been shown was gone.

**Cause.** The page began a new visit if it had not heard from its last node for a minute. A node that refuses a guest counted as that, and answers pings all along.

**Fix.** It goes by when it last heard from a host that had taken it in.

**Test.** "a guest who was long out for lack of room begins a new visit", in `page.guest_units`.

**Cost.** None.

**Found by** a tester of the clients, with real processes.

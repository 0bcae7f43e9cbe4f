# A host dropped visits, and left a guest off the list

**Found by** a tester of the guards.

**How it showed.** After 500 guests had come and gone at one host, one who stayed was not listed for minutes. After 10,000, a visit was in no attendance, with exit 0.

**Cause.** Past a burst a host wrote one batch of four in 5 s, and dropped visits once 4,096 waited.

**Fix.** The limit is now on seats given. A host writes all that waits, at least every 2 s. After 15,000 seats it has room for one more each 2 s.

**Tests.** `PassersBy.*`.

**Cost.** A flood can add about 3 MB to the history at once, and keep other guests from that host. Each batch made every node look at all seats of its host, and a test of such a flood ran for over a minute. So a host that has had over 500 guests is now looked at less often: after 15,000 its list can lag by many seconds.

# Strangers could use up the telephone bridge's descriptors

**Found by** a review of every entrance's budget, by reading. It was then shown on real processes.

**How it showed.** With TCP or TLS the bridge listens on a port of its own. 1,100 idle connections to it kept the provider's next call from being answered. And every request of a stranger was answered, at any rate, with a copy of its headers.

**Cause.** libre accepts and answers without limit, and watches at most 1,024 descriptors.

**Fix.** `Strangers` keeps 32 connections that have not shown themselves to be the provider's, for 5 s each. All strangers together are answered about 10 kB a second. A request of the provider, or within a call, is never rationed.

**Tests.** `SipEntrance.*`. Both fail without the fix. They use TCP; UDP shares the ration and TLS the sweep, but neither was flooded.

**Cost.** libre tells of no new connection, so the bridge looks through its descriptors every 50 ms. A flood of over 20,000 connections a second can still fill them between two looks.

**Not chosen.** To stop listening. The bridge registers that port, and a provider may dial it.

**Left.** libre answers STUN and keep-alives before the bridge sees them, one short answer for each.

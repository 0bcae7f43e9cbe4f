# One forged packet silenced an encrypted call

**Found by** a tester of the connectors, by reading libre.

**How it showed.** In a unit test, a packet with the call's source, a low number and a wrong tag made every later one fail.

**Cause.** libre counts a wrap of the numbers before it checks the tag.

**Fix.** Each source keeps an authentic packet for every quarter of a round of numbers. After a failed packet that looked like a wrap, a fresh context is led through those.

**Test.** `AnEncryptedCall.IsHeardOnAfterAStrayPacket*`.

**Cost.** About 2 kB for each hour of a call. Such a forgery clears the record of the last 64 packets, so each of those could be replayed once.

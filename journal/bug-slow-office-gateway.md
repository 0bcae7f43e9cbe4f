# One colleague's slow Wi-Fi left a whole office dark

**Found by** a tester of the media path, on real processes.

**How it showed.** Four colleagues shared a line. The last hop of their gateway turned 70 ms slow each way. The other three played 0 of 10,200 frames, speech included, for as long as that lasted. With 45 ms they lost nothing, and with 20% loss they played 97 to 98%.

**Cause.** The site's vote asked only whether a member reaches the outside at all. And a member of a site takes no other upstream than its gateway.

**Fix.** Each member reports a handicap: the round trip of its best link, with 3 ms for each per cent of loss. All its links cross its own hop, so that hop is no worse. One whose handicap is 25 ms above the least loses the vote.
The best link of *all* is used, and not only those on the LAN, because two colleagues see the same round trip between them, and only the outside tells which is slow.
The three then played 10,200 of 10,200, from 5 s after the change.

**What we turned down.** Letting each colleague fetch for itself. That multiplies what comes down the line, which is what sites are there to prevent.

**Cost.** One byte in a site's report. The 25 ms are a judgement: no real Wi-Fi was measured.

**Tests.** `AnOfficeOf.*`, with two colleagues and with four. One of them shows that another colleague's trouble changes nothing.

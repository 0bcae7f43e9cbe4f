# One colleague's slow Wi-Fi left a whole office dark

**Found by** a tester of the media path, on real processes.

**How it showed.** Four colleagues shared a line. The last hop of their gateway turned 70 ms slow each way. The other three played 0 of 10,200 frames, speech included, for as long as that lasted. With 45 ms they lost nothing, and with 20% loss they played 97 to 98%.

**Cause.** The site's vote asked only whether a member reaches the outside at all. And a member of a site takes no other upstream than its gateway.

**Fix.** Each member reports the handicap of its best link on the LAN, and of its best to the outside: the round trip, with 3 ms for each per cent of loss. One whose LAN shows over 25 ms, and who is 25 ms worse than a colleague by either figure, loses the vote.
The outside is needed because two colleagues see the same of the link between them. A single figure, for the best link of all, was tried first. It missed a lossy gateway among two.
The three then played 10,200 of 10,200, from 5 s after the change.
Loss is seen much later than delay, since a link remembers it for long: in virtual time a gateway that lost 15% still stood after 10 s, and had gone within a minute.

The loss to the outside is now the mean of those links. The best link's was the luckiest of several small counts, and the test with two colleagues failed once links sent a few timings more or less.

**What we turned down.** Letting each colleague fetch for itself. That multiplies what comes down the line, which is what sites are there to prevent.

**Cost.** Two bytes in a site's report. The 25 ms are a judgement: no real Wi-Fi was measured.

**Tests.** `AnOfficeOf.*`, with two colleagues and with four. One of them shows that another colleague's trouble changes nothing.

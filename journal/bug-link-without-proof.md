# A link could be stripped of `--prove-deadline`

**How it showed.** A newcomer whose link had been altered went without the proof, and so did those whom it invited.

**Cause.** The flag was a byte of the link, which anybody could leave out.

**Fix.** The last 8 bytes of such a meeting's secret are a hash of the other 24, and a link with that mark has the flag. Without the mark it is a link to no meeting.

**Tests.** `ProvenCall.ANewcomerWhoseLinkLacksTheFlagLearnsOfIt`, `.AnOlderLinkSaysSoByItsFlagAlone`, and for guests `page.guest_units`.

**Cost.** The secret of such a meeting has 192 bits. Earlier programs and guests' pages refuse its founding entry.
A meeting that an earlier program began keeps its secret, and so its links have only the byte: host it anew with `--new` to have the mark.

**Found by** somebody during the round's mending. Who it was is not recorded.

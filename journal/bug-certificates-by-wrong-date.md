# A wrong date made certificates expire at once, or never (partly open)

**How it showed.** A chair whose clock was two months slow admitted somebody, who went on waiting; its lock passed last week's visitors. A node whose clock was ahead took its own certificate for expired, and one that was behind honoured an expired one.

**Cause.** Each went by its own date.

**Fix.** A chair reckons certificates and locks from the members' date, if that is later than its own, by up to a year. A node judges expiry by the members' date if a chair has that date too.

**Tests.** `WrongDate.OfAChairDoesNot...`, `WrongDate.OfItsOwn...`, `ExpiredCertificate.*`.

**Cost.** Members who lie together to a chair that hears no other chair, and nobody vouched for, can make its certificates last a year longer.

**Still open.** With no chair to bear it out, a node goes by its own date. It cannot tell members who are right from members who lie to revive a certificate, and alone with the holder it has no other date at all.
`known.own-date-and-certificates` shows it.

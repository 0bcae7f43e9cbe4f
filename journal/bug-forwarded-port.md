# A port that is forwarded between two runs was taken for a cone until a newcomer came

**How it showed.** A host whose state folder says that it was behind a cone starts at the same address, now open. It still called itself a cone after 11 minutes, in meetings of 5, 13 and 41.
Members get in, but guests are not sent to a cone.

**Cause.** Greetings prove nothing for five minutes, however old the `nat` file is. By then it has sent to every member, so none is a stranger. It saves the verdict again for the next run.

**Fix.** Once the five minutes are over, a cone that strangers have got into asks for [a dial-back](bug-false-open.md), and is open if that arrives. Meanwhile its invitations name it next after the open members.

That first held if half of the members had been sent to lately. A NAT that lets in any port of a known host then passed for open in a meeting of 61, where it is about half. Now fewer than three may be left who have not.

**Tests.** `ForwardedPort.*`, and `Reaches.AreNotMisledByANatThatLetsInAnyPortOfAKnownHost`.

**Cost.** It is still no door for guests for those five minutes. In a meeting so large that it has no link to some members, it stays none until one of those, or a newcomer, greets it as a stranger.

**Found by** a reviewer who attacked the fix of [the false verdict of open](bug-false-open.md).

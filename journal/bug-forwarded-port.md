# A port that is forwarded between two runs was taken for a cone until a newcomer came

**How it showed.** A host whose state folder says that it was behind a cone starts at the same address, now open. It still called itself a cone after 11 minutes, in meetings of 5, 13 and 41.
Members get in, but guests are not sent to a cone.

**Cause.** Greetings prove nothing for five minutes, however old the `nat` file is. By then it has sent to every member, so none is a stranger. It saves the verdict again for the next run.

**Fix.** Once the five minutes are over, a cone that strangers have got into asks for [a dial-back](bug-false-open.md), and is open if that arrives. Meanwhile its invitations name it next after the open members.

**Tests.** `ForwardedPort.*`.

**Cost.** It is still no door for guests for those five minutes.

**Found by** a reviewer who attacked the fix of [the false verdict of open](bug-false-open.md).

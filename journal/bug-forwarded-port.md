# A port that is forwarded between two runs is taken for a cone until a newcomer comes

**How it shows.** A host whose state folder says that it was behind a cone starts at the same address, now open. It still called itself a cone after 11 minutes, in meetings of 5, 13 and 41.
Members get in, but guests are not sent to a cone.

**Cause.** Greetings prove nothing for five minutes, however old the `nat` file is. By then it has sent to every member, so none is a stranger. It saves the verdict again for the next run.

**Tests.** `known.forwarded-port`. `ForwardedPort.LetsEverybodyInAndIsFoundOpenByALaterNewcomer` shows what does work.

**Not mended.** A date in the file would end it for runs that are over five minutes apart. That was not built.

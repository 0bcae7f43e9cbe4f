# One failed read made a node somebody else for good

**How it showed.** If `identity` or a `.key` could not be read as the node started, it was renamed to `.damaged`. The node came back as a new member, or without the organiser's key, at every later start too.

**Cause.** `Folder::read` gave an empty text for any error, and an empty secret is a damaged one.

**Fix.** It reports the error. The state folder tries for 2 s, for the log too. A file that still cannot be read is left as it is. `identity.spare` stands in, so that a bad sector does not make a new member at each start.

**Test.** `StateFolder.KeepsTheIdentityAndTheKeyThatItCannotReadForAWhile`.

**Cost.** Each read of such a file takes 2 s.

**Also tried.** A start on a read-only disk is refused in one plain line, and changes nothing. That is no bug: the node could not make its socket there. `SmallDisk.ThatIsReadOnlyIsRefusedInPlainWords`.

A tester of the fix found the same with `meeting-ID.link`: it was overwritten, and `host` founded another meeting. It is now left as it is, and `host` founds none while one cannot be read. `StateFolder.KeepsALinkThatItCannotReadForAWhileAndFoundsNoOtherMeeting`

**Found by** a tester of the operator's tools, while reading the code.

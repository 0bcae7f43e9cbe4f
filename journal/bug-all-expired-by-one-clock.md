# A member whose clock was ahead put itself and all others out, though it heard a chair

**How it showed.** Everybody but the chair had been admitted through the waiting room, for a day. One member's clock was set two days forward. It said that it was waiting and listed nobody, while the chair listed it as present.

**Cause.** Only those who were in by the node's own date had a vote on the date. By that date all certificates had expired, which left it alone against the chair, and a tie goes to its own.

**Fix.** A holder also has a vote if its certificate holds by its own date, and a chair has that date too.

**Tests.** `WrongClock.ThatIsAheadExpiresNobodyWhereAllCameThroughTheWaitingRoom`.

**Cost.** A chair and holders whose clocks are all slow alike can outvote a right one, as they already could behind an open door.

**Found by** a tester of the record's fixes, with real processes.

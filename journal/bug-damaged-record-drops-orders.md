# One damaged record in the log dropped every order

**How it showed.** One bit of the first record was flipped. The organiser's node came back with the door open and the removed admitted. A damaged appointment did the same to that chair's orders.

**Cause.** Loading checked each order's authority again, which rests on the founding entry and the appointment.

**Fix.** An order is only ever saved once its authority has been checked. So after a damaged record, one that lacks its grounds is loaded all the same. Whatever has voided it since comes later in the file.
Members can make checksums, and could hide a record inside an entry, where the search for the next whole record would find it. A short run of records that ends in rubbish is therefore checked in full, signatures too.

**Tests.** `SavedLog.ADamagedFoundingOrAppointmentCostsNoOtherOrder` flips a bit in every byte, lengths included. `SavedLog.ARecordThatAMemberHidInsideAnotherGivesNoOrderWhenThatIsDamaged`.

**Cost.** None. Other nodes take such orders once they have the lost appointment from somebody else.

**Tried against the fix.** [Drawn meetings](drawn-meetings.md) tear writes at any byte and append after them. Only [a countersignature](bug-countersignature-not-saved.md) was found to suffer, by another test.

**Found by** the review of b8965d0, in its part on the record.

## The order that was in the damaged record

A node that was alone served by the orders that were left, so it took in a guest whose removal it had lost. The lost record may be the removal of any key, so only serving nobody is safe.
That was first left, since a host whose only company is guests would have been shut for good by one bad sector. With keepers, `carry-on` ends a loss. So such a node now serves no guest until it has met a member or the loss has ended (`Knowledge::damaged`).

**Tests.** `ADamagedRemoval.HoldsWhileItsNodeIsAlone` failed before, and `.KeepsGuestsWaitingOnlyUntil*` hold the other side. A torn record, or damage to the history alone, keeps nobody waiting.

**Not chosen.** To write each removal twice costs no wait, but one bad sector takes both copies.

**Left.** The first member whom it meets may lack the removal too, or be the one who was removed: `known.only-the-ignorant`. A node that is a majority by itself, and whose pledge is whole, ends its own loss at once.

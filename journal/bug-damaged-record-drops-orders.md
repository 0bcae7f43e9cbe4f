# One damaged record in the log dropped every order

**How it showed.** One bit of the first record was flipped. The organiser's node came back with the door open and the removed admitted. A damaged appointment did the same to that chair's orders.

**Cause.** Loading checked each order's authority again, which rests on the founding entry and the appointment.

**Fix.** An order is only ever saved once its authority has been checked. So after a damaged record, one that lacks its grounds is loaded all the same. Whatever has voided it since comes later in the file.
Members can make checksums, and could hide a record inside an entry, where the search for the next whole record would find it. A short run of records that ends in rubbish is therefore checked in full, signatures too.

**Tests.** `SavedLog.ADamagedFoundingOrAppointmentCostsNoOtherOrder` flips a bit in every byte, lengths included. `SavedLog.ARecordThatAMemberHidInsideAnotherGivesNoOrderWhenThatIsDamaged`.

**Cost.** None. Other nodes take such orders once they have the lost appointment from somebody else.

**Tried against the fix.** [Drawn meetings](drawn-meetings.md) tear writes at any byte and append after them. Only [a countersignature](bug-countersignature-not-saved.md) was found to suffer, by another test.

**Found by** the review of b8965d0, in its part on the record.

## Left: the order that was in the damaged record

A node that is alone serves by the orders that are left, so it takes in a guest whose removal it has lost: `known.damaged-and-alone`. One member who has the order ends that (`ADamagedRemoval.HoldsOnceAMemberHasCome`).

The lost record may be the removal of any key, so only serving nobody is safe. But a loss ends only when a sound member comes, and a host whose only company is guests has none. Its meeting would be shut for good by one bad sector. To let a chair end that wait needs a new order, which was not built.

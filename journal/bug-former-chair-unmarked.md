# The attendance never marked a former chair as not admitted

**How it showed.** A chair was dismissed and removed, and a cut-off member went on serving them. `admitted` stayed `yes`. So it did if they got past a lock.

**Cause.** No removal or lock binds a chair, and the mark spared everybody who had ever been one.

**Fix.** It spares them only from an appointment until 7 s after the next dismissal.

**Limit.** A first appointment bears no date, so it also takes the mark of a removal off that person's earlier visits.

**Test.** `FormerChair.*`, `Doors.ARemovalThatCrossedAnAppointmentMarksNoVisitOfThatTerm`.

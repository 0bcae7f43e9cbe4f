# A dismissal opened a closed vote again, or took it out of the record

**Found by** a tester of the core, on real nodes with no fault.

**How it showed.** The organiser asked a question, then appointed a deputy, and left. The deputy closed the vote at 3 to 0. Next day the organiser was first in and dismissed the deputy. The vote was open again with no mark, and ended 1 to 2.
In a second run the deputy had given 400 mutings and held eight votes. After the dismissal `vote` listed five of them, or three, with exit 0.

**Cause.** A void close had a say only if the question named its author's appointment. That was meant to keep out a chair who was dismissed before the question, and also kept out one who was appointed after it.
And a node keeps 256 void orders of each chair, which it chose by their ids, questions and closes among the rest.

**Fix.** A question names the dismissals that its author knew of, and a void close has a say unless one of those had ended its term (`Chairs::had_ended`). If there are more than the 24 that fit, the list stands for all earlier ones too.
Questions and closes are kept before any other void order.

**Tests.** `AVote.NorIfThatChairWasAppointedAfterTheQuestion` and `AVote.OutlastsTheOtherVoidOrdersOfABusyChair` failed before. `AVote.CannotBeClosedBy*` hold the other side. The tester's two scripts pass.

**Cost.** The names in a question's basis have a new meaning, in the same layout. A question from before names no dismissal. So a former chair with a changed program can mark it as disputed, or as closed if it is still open, and a chair must then close it again.

**Not tried:** comparing the appointment's date with the question's, since a result would then depend on a clock.

**Limit.** Those first shared the 256 places, so of 150 votes that the organiser never heard of, 20 went. They now have 2,560 of their own, which is three and a half years of daily votes: `AVote.OutlastsHundredsOfItsOtherVoidVotes`.
Some bound must stay, since a dismissed chair can go on signing. To keep whatever the keepers have listed would make a log depend on its node's chain, and nodes trust each other by equal logs.

## Three more from a dismissal

- **Saved captions went the same way,** with the void order that had named their captioner. Those orders are now kept first too: `TheCaptions.AreKeptHoweverManyOtherOrdersItUndoes` failed before.
- **`chair ballots` printed the vote before a void one,** found by a tester of the operator's tools. Only a close now passes over void questions: `AVote.IsNotOpenedAgainByADismissal`.
- **Open: names that only a void admission vouched for** lose that in past visits and messages. A ballot keeps it, because its close names the admission, as long as that is among the 256 that are kept. A tester of the fixes showed that mutings pushed it out, and those now go first: `APastCall.KeepsTheNamesOnBallots*` failed before. A void admission cannot count for the past: its date is the dismissed chair's own word, who could so give any past visit any name. Nothing that a third member signed ties the admission to its day, as a countersignature does for a removal, and that would be a new kind of entry. The keepers could list admissions as they do questions. But a node is whole only while it holds every listed order, and old admissions are let go. `known.names-of-a-dismissed-chair`

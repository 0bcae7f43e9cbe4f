# A message that a node saved as it died was offered for sending again

**How it showed.** The node died between saving a message and answering. The page kept the words in its box, and `tidemesh chat` only said that the node had stopped. Sending again made two.

**Cause.** No answer was taken for a refusal.

**Fix.** The page takes the words out of the box when the node is back and has a new message of the user's with that text. The command says that the message may have been saved, or that it has been.

**Tests.** `page.recovery`, `Saving.WhoeverSendsAMessageAsTheNodeDiesIsToldThatItMayHaveBeenSaved`.

**Cost.** None. A request has no id, so a script that repeats it unseen can still make two, and so can Enter in the moment between the node's return and its list of messages.

**Found by** reading.

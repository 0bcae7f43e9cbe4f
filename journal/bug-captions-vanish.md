# Saved captions vanished from every transcript

**Found by** a tester of the record.

**How it showed.** `transcript` exited 0 without lines that three members had saved. There were four ways: the same captioner was named again during a cut; a chair with a slow clock named the next; the deputy who had named it was dismissed across a cut; or it wrote under an old order as it restarted.

**Cause.** A line counted only if its order still counted, and only up to the date of any later order.

**Fix.** No order but `--hide` drops a line. One from outside its term is marked, and is kept off the live captions. Naming the same captioner ends no term. An order lists the dates of the records that its chair holds and that are not clearly before it, so those come first whatever its clock says.

**Not chosen.** To mark every line that the next order did not know. A chair who had left early, and was first in on the next day, would have marked the rest of that call. So would every handover, for the line on its way.

**Cost.** A former captioner or chair with a changed node can add marked lines to the transcript, until `remove --hide`. An order grows by up to 128 bytes.

**Tests.** `TheCaptions.Stay*`, `TheCaptions.OfAnOrder*`, `TheCaptions.OfOneWhoWasReplaced*`, and the probe `caption-handover`.

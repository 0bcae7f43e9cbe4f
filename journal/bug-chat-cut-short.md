# `tidemesh chat` printed a part of the history and exited 0, if the node stalled

**How it showed.** With 5,000 messages and the node stopped for 0.7 s, the command printed only what it had by then.

**Cause.** It took 400 ms without a notice, or 5 s in all, for the end of the history.

**Fix.** The history now always ends with a list of fewer than 500, and the command reads up to that, on a connection of its own. If that does not come in 30 s, it says so and exits 1.
On a node that is alone, `chat` and `attendance` say that on standard error.

**Tests.** `Saving.ChatPrintsAllOfALongHistoryThoughTheNodeStalls`, `Saving.ANodeThatIsAloneSaysSoOfItsOrdersAndItsRecord`.

**Cost.** One empty notice, if a history is a multiple of 500.

**Found by** somebody during the round's mending. Who it was is not recorded.

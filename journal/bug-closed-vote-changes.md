# A closed result turned over

**Found by** testers of the record and of the connectors. That a changed node could date a ballot back was known.

**How it showed.** Four seconds of clock skew struck a rightful voter or counted a removed one. So did a removal that was given again. One ballot that was dated ahead kept the vote open for all, and so did a second close beyond a cut. A changed ballot turned the result over, or came too late, and nobody was told.

**Cause.** A close gave only a date. Every node worked the result out again, from clocks and today's orders.

**Fix.** A close names each ballot that it counts or strikes, with its voter's certificate, and carries the counts. It first waits for the verdict on the votes, and records who is out of reach. Crossed closes, and one that a dismissal undoes, are shown as disputed. A batch carries its voters' names. Stored closes still go by their dates, but no later order changes them.

**Not chosen.** Pages that are orders, as a roll's are: every newcomer would fetch those of all past votes before it is served. So the first page is in the close, and the rest are in the history. To refuse whenever a node is silent: most large calls have one.

**Cost.** A ballot that was cast in time beyond a cut no longer counts. No design is final, closes during a cut, and counts every ballot. A close takes 9 bytes for a batch and 1 to 4 for a ballot, and waits up to 10 s. With names, a batch holds nine ballots and not ten.

**Tests.** `AVote.*`, `AVoteAmidFaults.*`, and the probe `vote-cut`.

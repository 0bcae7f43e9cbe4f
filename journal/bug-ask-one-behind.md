# After a time-out, the client library gave each request the answer to the one before

**How it showed.** A node was paused for 6 s during one `ask`. From then on, orders that were refused were confirmed, and the other way round.

**Cause.** `ask` took the first notice of the right type.

**Fix.** The library counts the answers that it is owed for each type of request. `ask` takes only its own, and earlier ones come as notices. That covers requests that were only sent, too.

**Test.** `ClientTest.AQuestionIsNeverGiven...`.

**Cost.** None.

**Found by** a tester of the clients.

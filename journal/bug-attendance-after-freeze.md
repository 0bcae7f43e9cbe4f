# The page saved an old attendance as whole

**Found by** a tester of the clients.

**How it showed.** The chair's node was frozen while one person left and another came. The file that the page saved as it woke showed neither, and nothing said so.

**Cause.** The page went by the last state that it had been told.

**Fix.** Both pages ask for a verdict with each download. An attendance that is not whole says so in its name, and a transcript in its text.

**Tests.** `page.incomplete`; `DrawnAnswers.*` asks nodes that have been paused.

**Cost.** A download begins a moment later.

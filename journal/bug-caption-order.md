# Captions were doubled, out of order, or hid the rest of their call

**Found by** testers of the record and of the clients.

**How it showed.** A corrected line moved to the end. Lines that had waited at a frozen node came as 1 3 4 2. A typist who was named again had her last lines twice. One line that was dated two hours ahead was all that `transcript` printed.

**Cause.** Lines were sorted by a time that each version reckoned afresh, and the latest time was taken for the latest call. A line was named by its order and number.

**Fix.** Lines sort by term and number. A term follows those that its order names. A node draws numbers by its stopwatch, above all earlier ones, less `ago_ms`, so an engine's long utterance still stands where it began. A line with the number and words of one in its author's term before is that line. A pause parts two calls only if the lines before it do not fit those after it.

**Tests.** `TheCaptions.Keep*`, `TheCaptions.AreThereOnce*`, `TheCaptions.AreOneCall*`.

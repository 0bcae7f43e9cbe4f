# A file that was sent again was *sent* at once, with no other copy

**Found by** a tester of the meeting's record, on real processes.

**How it showed.** The three holders of a file deleted it, or were away. Its sender sent it again, was told `sent` after 0.13 s, and was then lost. Nobody had the file.

**Cause.** The mark that three others have a file went by its content, and for ever. So did the note that all who are present have it. And a holder gave its receipt from memory for 30 s, though the file had been deleted.

**Fix.** Marks and holders go by the message, and no receipt counts for a message that came after it. A node that sees a file named again reads it from its disk again, or writes it, before it gives a receipt.

**Cost.** A mark is now `FILE.MESSAGE.sent`. An older `FILE.sent` stands for the first message that names the file, so later ones are offered to three members once more.

**Tests.** `Files.OneThatIsSentAgainGetsOntoThreeDisksAgain`, `Files.AMarkThatNamesNoMessageStandsForTheFirstOnly`.

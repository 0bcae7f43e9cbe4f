# A reply stood before its question

**Found by** a tester of the record.

**How it showed.** One clock was 4 s fast, and a member missed one message for half a second. Its answer then stood before the question, at every node and for good.

**Cause.** A message named only the last that its author held. One whose forerunner was missing was not last, and moved behind the reply when that came.

**Fix.** While any named message is missing, a node also names up to eight that have come since and that none names. A guest's page cannot tell that, and names the last four that it was told of.

**Cost.** Up to 34 bytes for a guest's message, and nothing for a member's unless one is missing. A message of 1,000 bytes has room for only one more name.

**Tests.** `AReply.*`.

# Words that no node had saved left the box, because an equal message had been

**How it showed.** `page.recovery` failed once. Somebody sent "Yes", and "Yes" again as the node died. When it was back, the second was gone from the box and not in the chat.

**Cause.** The page takes unconfirmed words from the box once a new message of its own has that text. But a node confirms a message before it lists it, so the first one could pass for new.

**Fix.** The page remembers the last message that was confirmed. If that is not yet listed and has the same text, it takes two to empty the box.

**Test.** "nor are words taken from it for an equal message that was confirmed, but not yet listed", in `page.recovery`.

**Cost.** None.

**Found by** the tests, on crowded cores.

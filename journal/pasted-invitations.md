# Invitations as people pass them on

**The problem.** Three places each cut an invitation out of text in their own way: the last word of the first line, the last run of letters after the prefix, and the first.
So `join -` refused a full stop, angle brackets and a mail scanner's link, which the guests' page took. All refused a wrapped line, `%5F` and a zero-width space, and a file with a byte order mark was "not an invitation".

**Options.**

- A rule for each form. Mail programs will always have one more.
- Remove white space. That joins the next word of the mail to the invitation, which has no mark at its end.
- **Keep only the letters that an invitation can hold, and let the checksum find its end.** Every place where something was removed is tried, and every `-` and `_`. That one rule covers wrapping, quoting, brackets, invisible characters, Markdown's escapes and soft line breaks.
  Only escapes that are themselves made of letters need undoing first: per cent signs, and Proofpoint's `-5F`. Each try has one chance in four billion of passing wrongly, and a broken invitation gets at most 4,096.

**Two in one text.** A reply has the newer link on top, and a chat has it at the bottom. The parsers disagreed, so either could join the wrong meeting without a word. Two with different secrets or tickets are now refused.

**Standard input** may stay open, so it is read until an invitation is whole, or a second has passed after a line.

**A wrong guess.** Dropping the zero bytes of UTF-16 seemed enough. But half of a Japanese character is an ASCII letter, and joined itself to the end. Text with a byte order mark is now read by its units.

The page's BLAKE2b is written for size, so there the checksum comes after the structure, which most wrong ends already fail. `tests/wire/pasted_invitations.json` has the 40 cases, and both languages' tests read it.

# Names and messages as people paste them

**Decision:** text is tidied where it comes in, and the log's rule of what is valid stays strict. What is too long is refused with a count, and never cut.

## The problem
A member's node refused cells from a spreadsheet, and a telephone number copied from a phone's contacts, for their "control characters": tabs, and the unseen marks that set a direction.
A guest's page turned the same into spaces. A name of 40 Cyrillic letters passed the box's `maxlength` of 40, and was then cut to 64 bytes.

## Options
| | chosen | instead of |
| --- | --- | --- |
| Tabs in a message | kept | A space, which makes the cells 12 and 300 read as 12 300. |
| Embeddings, overrides and isolates | left out | Keeping them. One that is left open reorders what follows, in a terminal too, and can disguise a link. Joiners and the two plain direction marks were always kept: Persian and emoji need them. |
| Such a mark before a number, in a message with letters that are written from the right | becomes the plain left-to-right mark | Leaving it out too, which was the first rule: a screenshot then showed +254 700 123 456 as "456 123 700 254+". The tests had compared the characters, and not where they were drawn. A typed number has no marks, so the page draws one that begins with a plus or an area's zero from the left. Other groups of digits may be a list, and are left alone. |
| Escape and its kin | refused by a node; a space in the page | The page's user cannot see one in the box, so a refusal would be a riddle. |
| Long names | "This is 13 letters too long" | A larger limit. Every member's name is gossiped to all, and is in both stored formats. 64 bytes is only 21 Amharic letters, so this may have to be paid for later. |
| A name inside a sentence | isolated, if it has a letter that is written from the right | Isolating all, which puts unseen marks into every name that is copied from the page. |

The rule is written twice, in `base/text.cpp` and `web/src/text.ts`, because a guest signs its own words. One list of cases runs through the command line, a member's page and a guest's.

A link ends at any quote, unpaired bracket or full-width punctuation. Japanese and Chinese put no space after one, so their letters count only where they begin a part of the path, and hiragana never.
That cuts an unencoded `/wiki/ひらがな`; browsers copy such an address percent-encoded, which is unharmed.

**Tests.** `page.text`, `page.phone`, `page.words`.

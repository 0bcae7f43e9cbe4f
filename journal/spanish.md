# Spanish

**The problem.** A browser set to Spanish got English. The words were in the HTML, in some forty source files and in the node's C++,
and many sentences were glued together from pieces, such as `${count(n, "person is", "people are")} waiting`.

## The catalogue's key

Only the first was built. The others were judged on paper.

| option | for | against |
| --- | --- | --- |
| **The English phrase is the key,** as in gettext | The code stays readable. The HTML needs no marks. A node's message is its own key. The key's type gives its holes, so `tsc` checks them. | Rewording the English means editing the entry, which `tsc` demands. A word with two senses needs a suffix. |
| Named keys, with an English catalogue too | One place for the English | A name for every phrase, a mark on every element, and a second table for the node's messages |
| i18next or FormatJS | Every language's plurals | The build takes only Debian's packages. `Intl` already has the rules that two languages need. |

## What nodes say

A refusal comes as English text, which the command line prints and programs read. Error codes would have changed the API and the guests'
messages. So the page matches the text against the catalogue's phrases, the one with most fixed letters first, and shows English if none
fits. A test fails if a phrase's fixed parts are no longer in the sources. Nothing notices a *new* refusal that has no entry.

Only holes named `why` and `what` are translated in turn. Otherwise somebody who is called "the door" would become "la puerta".

## Switching in a call

A reload is simplest, but it ends a shared screen and makes a guest dial again. Most of the page is redrawn every 150 ms anyway. The rest is
text and attribute nodes, which a `WeakMap` ties to their phrase. The HTML is matched once, before any user's text is in it, so a chat
message "Send" stays "Send". A passing notice that is already up keeps its language for its 12 s.

## Testing

Looking for known English words would miss whatever was forgotten. The test instead fails for any word that is *not* in the Spanish
catalogue. Its first finding of clipped text was a wrong guess: a button's badge, which is meant to stick out.
Its real findings were a person's details, cut short beside a chair's buttons, and three labels that spilled from the controls on a laptop.
The details now wrap, and the controls have short Spanish labels of their own.

## Rules of the catalogue
`t("Chair#role")` gives a word a translation of its own. In a node's message, a hole called `{why}` or `{what}` is translated in turn, and any other is left as it is.
Numbers and dates follow the browser's region.

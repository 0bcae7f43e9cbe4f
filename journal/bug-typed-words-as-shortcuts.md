# Words typed after a click turned the microphone and camera on

**Found by** a tester of the pages.

**How it showed.** Type "We " in the chat, dismiss a notice, and type "move": both devices went on. So they did for a captioner who had clicked a finished line. After choosing a speaker, her letters chose another.

**Cause.** Letters were shortcuts whenever the focus was outside a box. Two earlier mends each covered one way of losing the focus.

**Fix.** `ui/typing.ts` has the one rule, and replaces both. Letters go to the box that was last written in, or nowhere if that has gone, until the user closes it, presses Escape, or clicks *Unmute* with an empty box. A space does not press a button that was only clicked.

**Test.** `page.keyboard`.

**Cost.** With the chat open, a click on the tiles no longer brings the shortcuts back.

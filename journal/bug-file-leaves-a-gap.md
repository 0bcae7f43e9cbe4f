# A guest's interrupted file made the chat partial for good

**Found by** a tester of the clients, in a real browser, 2 times of 2.

**How it showed.** A guest's host died as her upload ended. She wrote a line, reloaded, and sent the file again. All was in the chat, yet `tidemesh chat` exited 1 from then on.

**Cause.** The file's message took a number in her series, but is not kept for the next page, since it must not come without its bytes. The line after it was kept, and showed that number to be missing.

**Fix.** A file's message is a series of its own.

**Test.** The last case of `page.closed_tab`.

**Cost.** A later message does not show that a guest's file's message is missing. Its host's seal or echo still does.

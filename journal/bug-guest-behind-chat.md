# A guest's view stood still while a long chat came

**How it showed.** A guest who joined a meeting with 1,100 long messages saw the recording sign up to 7.7 s late. Meanwhile half of the chat was shown as all of it.

**Cause.** A list of 500 messages was charged at once to the guest's 400 kbit/s, and nothing was told until that was paid off. And `chat_complete` spoke of the host, not of what the guest had been sent.

**Fix.** A guest gets lists of about 16 KB, and `chat_complete` is false for it until the last has gone. A member's page also keeps its note until the last list has come. The sign then came within 0.3 s.
To let the state pass ahead of long lists would not do: both share one ordered channel, which a slow line empties slowly.

**Tests.** `AGuestWhoComesToALongChat.*`, `page.incomplete`.

**Cost.** A guest can no longer tell the end of the history by a list's length. An older guests' page counts most of a long history as unread. This one counts nothing as unread until its host has first had all.

**Found by** a tester of the clients.

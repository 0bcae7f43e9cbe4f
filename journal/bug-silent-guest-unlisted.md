# A guest who joined in silence was missing from the chair's page

**Found by** a tester of the pages.

**How it showed.** In 13 of 15 first joins, once for over two minutes. The chair could not mute or remove that guest, who could chat and vote. One who had left stayed listed.

**Cause.** The page listed the answer to `get_members`, which it asks again at `members_changed`. A guest who sends nothing is known from its host's batches and not from the mesh, so the node raised no such event.

**Fix.** The page lists whoever the meeting's state lists, and takes only cameras and microphones from `members`. The node also raises the event for those guests, as its API says.

**Test.** `page.one_browser`.

**Cost.** None.

# A node whose disk said that it was shut out answered from that disk at once

**How it showed.** Somebody stopped in the waiting room, was admitted while away, and started again. Until the first member answered, `tidemesh invite` printed a link that had been replaced, `chat` printed nothing with exit 0, and a message was refused with "you are in the waiting room". The same held after a pause.

**Cause.** Only a node whose own log admitted it ever said `catching_up`.

**Fix.** One that its log shuts out says so too, after a start, a pause or a cut, and asks its links at once. That ends when a chair or two members have turned it away. After 2 s one member is enough, or having no link. Links that say nothing are given 30 s. A newcomer that is turned away has nothing old to doubt, and says so at once, as before.

**Tests.** `Absence.OneWhoWasAdmittedWhileItWasOffDoesNotSayThatItWaits`, `NorDoesOneWhoWasAdmittedWhileItSlept`, and two that bound the wait.

**Cost.** A node that comes back and is still shut out mostly says so 2 s later, since it seldom has more than one link by then.

**Found by** a tester of the core, with real processes.

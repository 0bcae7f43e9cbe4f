# On a busy machine the page's tests delayed video until all of it was late

**How it showed.** On overloaded cores `page.picture` "gave up waiting until Ada is seen moving". On one shared core it did so in two runs of two.

**Cause.** The test's tap, and not the page or the node. It passed each message through the browser's debugging line, several times over. That carried fewer messages than a camera and a microphone make, and its queue has no bound.
A question to the page took 6 s at first, and 59 s a minute later. Ada's frames reached her node too late to be sent, and Ben's page rightly played nothing that was late.

**Fix.** `Tap.before` forwards a port of its own, and the page is opened there. The six tests that see pictures through a tap use it. Their steps, limits and assertions are unchanged.

**Test.** `page.picture` on the same core now passes, and a question to the page takes under 0.7 s.

**Cost.** None. The tests that tap no pictures still use the debugging line.

**Found by** a run of the tests beside other work. A reader of the tests reproduced it.

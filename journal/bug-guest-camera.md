# A guest's camera was not held to 1 Mbit/s

**How it showed.** A guest that turned its camera off and on before each frame had 12 Mbit/s played.

**Cause.** The policer belonged to the camera's rate, and began afresh with it. It also let through 2.2 times a target that was at its ceiling.

**Fix.** The host keeps one more policer for each guest's key, which outlasts the camera and the connection. It admits 1 Mbit/s, after a first burst that is large enough for any key frame.

**Test.** `Guests.AreHeldToAMegabitHoweverOftenTheyTurnTheirCamerasOffAndOn`.

**Cost.** A guest's target is now 800 kbit/s at most, which is all that the page asks for. An encoder that overshoots that by more than a quarter for long loses frames.

**Attacked.** The reproducer passes, with 1,020 kbit/s played. Nothing else was tried.

**Found by** the review of b8965d0, in its part on security.

# A cut of over half an hour never healed once the doors had gone

**How it showed.** The host left, and two of the five others were cut off for 31 minutes. The sides stayed two meetings until one node restarted. Each showed its own chat as complete.

**Cause.** A node forgot those who had fallen silent after 30 minutes. From then on it knocked only at its invitation's doors.

**Fix.** It keeps the last addresses of 32 open members and 32 others who fell silent, for as long as it runs, and knocks at them in turn. They are kept apart from the recent ones, so that a short cut heals as fast as before.

**Test.** `LongCut.HealsAfterAnHourThoughEveryDoorHasGone`.

**Cost.** A meeting in which somebody vanished without a goodbye sends four more knocks a second in all, until they are back.

**Found by** a tester of the core.

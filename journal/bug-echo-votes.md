# One caller's keys cast another caller's vote, by that one's echo

**Found by** a tester of the connectors, 4 times of 4.

**How it showed.** Two callers' keys came as tones. The first pressed `*7` and `2`, and the second's line gave that back 12 to 25 dB down. The second's vote changed.

**Cause.** A key's tone goes to the meeting like any sound, and so to every other line. The bridge took whatever tone came from a line for that caller's key.

**Fix.** It keeps the last 1.5 s that each line was sent. A tone is no key if those had the same one with over twice its power (`phone/echo`).

| option | why not |
| --- | --- |
| Cut tones out of a caller's sound. | A tone is known only after 30 ms, and any microphone beside a telephone can bring one. |
| Ignore every key that was just played. | In a vote many press the same keys within a second. |

**Tests.** `Keys.AreNotTheEcho...`, `Keys.CountIfTheyAreAsLoudOrLaterOrOthers`, and the tester's script on real nodes.

**Cost.** A caller on a weak line must press again if a louder one has pressed that key in the last 1.5 s. They hear no confirmation.

**Limit.** If the provider itself takes an echo for a key, and reports it by an event or INFO, the bridge cannot know.

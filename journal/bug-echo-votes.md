# One caller's keys cast another caller's vote, by that one's echo

**Found by** a tester of the connectors, 4 times of 4.

**How it showed.** Two callers' keys came as tones. The first pressed `*7` and `2`, and the second's line gave that back 12 to 25 dB down. The second's vote changed.

**Cause.** A key's tone went to the meeting like any sound, and so to every other line. The bridge takes whatever tone comes from a line for that caller's key.

## The first fix dropped real keys

It took a tone for an echo if the line had been sent the same one, 3 dB louder, in the last 1.5 s. A tester of that fix had six callers vote within 5 s, on lines with no echo.
With levels within 8 dB, only 2 or 3 were counted, and the others were told nothing. A `*6` was lost too, so a microphone stayed on. Every command begins with `*`, and all voters press the same keys.

## The fix

No line is sent a key's tone, so none comes back, and no key has to be doubted. `phone/tone_filter` looks at each voice of the mix in steps of 10 ms, and silences those that hold the same key as the step before.
Its test for a tone is laxer than the keypad's. Under 20 ms of a tone's beginning can pass, and the keypad needs more. The first fix is gone.

| option | why not |
| --- | --- |
| Ask for 10 dB of loss. | Lines differ by more, so keys would still be dropped. |
| Say "press that again". | A line that echoes would hear it whenever anybody votes. |
| Cut tones out of what a caller sends. | Any microphone beside a telephone can bring one. |

**Tests.** `AnEchoingLine.*` and `AToneFilter.*`. On real nodes 36 of 36 such votes counted, and an echo at 12, 20 or 25 dB changed nothing.

**Cost.** Callers hear a click in place of a tone. A voice that passes for a tone loses that moment on the telephones, not in a recording: at most 1 packet in 1000 of synthetic speech. Human voices have not been tried.

**Limit.** Members' pages and recordings still have the tones.

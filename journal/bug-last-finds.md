# Four open faults in the verdicts and in a speech engine's marks

**Found by** a tester of the latest fixes, on real nodes. Each showed in 2 runs of 2, and passed its control. The causes are by reading. No mend has been tried, and none has a test in the project.

| how it showed | likely cause | at 2d547eff too |
| --- | --- | --- |
| Only a relay heard a question, and it was stopped. Four members then voted through it beyond a cut. `vote` exited 0, and the chair closed at 1 to 0, unmarked, what stood 1 to 4. | A relay's seal gives no sign, so nobody counts as gone since the question. | yes |
| Two who each woke alone passed for a call, as one had had a guest. `chat` exited 0 without a sent message. | The waker's word on its guests is filed under the hour of waking. | yes |
| A speech engine's node, which also had the room's microphone, crashed. `transcript` exited 0 with an unmarked hole of 25 s. | A gap is marked only while somebody can be heard. | yes |
| The captioner restarted after the talk, while a silent microphone was on. A false mark was written, and `transcript` exited 1. | The same rule takes an open microphone for speech. | no |

# What a silent node took could be lacking, and downloads did not say so

**Found by** the developer of [whole answers](whole-by-evidence.md), and by a reader of the code.

**How it showed.** A node that fell silent is no longer awaited in later calls. The commands named it in a note. The page saved the attendance under its usual name, with no word. The other way round, one crash made every later transcript exit 3 if it was read from the folder of a stopped node.

**Cause.** The page read only the verdict's word. The stopped node's transcript had a rule of its own, which left no run out.

**Fix.** The attendance is then saved as `attendance-DAY-earlier-calls-incomplete.csv`, with a notice, also at a guest who chairs. A transcript has a last line that says so, if that node was in its call. `RunBook::without_earlier_calls` is the one rule for live and saved answers.

**Tests.** `page.incomplete`, and `bugs.crash-fails-later-transcripts` on real nodes. The guest's download has no test.

**Cost.** The attendance keeps that name until the node is back or is removed.

## What cannot be mended

**A node that never returns.** One that crashed and one that was cut off, took a message and then crashed look the same to all others for ever. The chat and the attendance cover every call. So either they exit 0 without that message, or one dead laptop fails them for good. They exit 0 and name it. The latest question and transcript are about one call, and go on awaiting the nodes of that call. An open vote awaits [all since it was asked](bug-one-vote-doubts-another.md). `known.written-off`

**The last to leave.** Its seal reaches nobody. If it is absent on the next day, the others cannot tell it from one who stayed on with guests for an hour. To leave it out a day sooner would turn that true alarm into exit 0 on a part, so it was not done. `known.last-to-leave`

**A damaged folder with no other member.** The lost bytes are nowhere else, so its answers are partial, and exit 1 is true. A new meeting ends that.

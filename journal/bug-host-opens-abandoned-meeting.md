# `host` opened a meeting that had been abandoned

**Found by** a tester of the operator's tools.

**How it showed.** After `host --new`, `host` went back to the earlier meeting of that title: if the folder had been copied without its files' times, or if the title was in the settings and a chair had renamed the meeting.

**Cause.** Meetings were ordered by their files' times. The title in the settings was matched against today's titles alone.

**Fix.** `meetings-order` is written whenever the folder changes its meeting. A meeting keeps its earlier titles, and a title in the settings means the latest meeting that has had it.

**Test.** `Operating.ACopiedFolderKeepsTheOrderOfItsMeetings` and `Operating.ATitleInTheSettingsFollowsItsMeetingThroughARenaming`.

**Cost and limits.** Two new small files. An older folder goes by the times until it next changes its meeting, and knows no title from before the upgrade.

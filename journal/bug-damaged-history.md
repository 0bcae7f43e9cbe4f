# `chat` exited 0 without the messages of a damaged block

**How it showed.** One person had written 1,100 messages, and a block among the oldest read as zeros. `chat` printed 1,090 and said nothing. So it was with `attendance`, and with a `.log.chat` that had been moved away.

**Cause.** What members no longer pass on is read from the state folder, and nothing checked that for losses.

**Fix.** Whenever they use the folder, both commands check all three logs, print what there is, and exit 1 if any record that was once whole is damaged. A record that a crash tore does not count: it is shorter than it says, and was never confirmed.
When a damaged log is replaced, a block of zeros in the archive keeps its place. `meeting-ID.archived` says how long the archive should be. A node that is alone checks its folder even if it seems to hold all, since the damage can be why.

**Tests.** `LongMeeting.*`.

**Cost.** One more small file, and the logs are read once more. Nothing tells what a damaged record held, so the commands go on exiting 1 even if other members made up for it, or if it was only a power cut's block of zeros.
An archive that is moved away before this version has added to it is not missed.

**Later.** A lone node with no chat and a damaged log said that its folder was the wrong one. Damage is now told first. `Saving.ALoneNodeWithNoChatSaysThatItsLogIsDamaged` tests that.

**Not changed.** After an upgrade, a chat with over 1,024 messages by one person exits 1 though it may be whole. Older versions kept no note of having been away, so their log does not show that it is, and "may be" is the true answer. The message now names that reason.

**Found by** a tester of the operator's tools.

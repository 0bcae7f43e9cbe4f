# One failed read during an upgrade passed for a loss

**Found by** `EachDiskOperation`, once it also asked for the verdict on the chat after each fault. Until then it looked only at the rows.

**How it showed.** A folder of 0.1.0 or 0.2.0 was started for the first time, and one `open` of its old log failed. All of its history was moved. Yet `chat` exited 1 at every later start, and called the folder damaged, until it met a member.

**Cause.** The check before the move took "cannot read" for damage, and left a gap in the history to say so.

**Fix.** A file that fails that check is checked again after the move, and only then counts as a loss.

**Test.** `EachDiskOperation.*`. It now also plays the folder that went back to 561f9996 and is upgraded again, with a kill or a full disk at each step. Those showed nothing.

**Cost.** A damaged old log is read once more.

**Not a fault.** A new folder whose very first run wrote its log and no history exits 3 while it is alone. It is the same folder as one whose history has been deleted.

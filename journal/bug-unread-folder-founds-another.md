# One failed read of the state folder founded another meeting

**Found by** the test that fails each disk operation in turn.

**How it showed.** `tidemesh host` on a folder of 0.1.0 began a new meeting, with an open door and no chat, if one `open` of `store` failed. A failed listing of the top made it say that another node was using the folder. On a full disk a ballot's refusal guessed at its cause, which the node knew.

**Cause.** A folder that could not be opened or listed counted as empty.

**Fix.** `files_in` lists a folder, tries again for 2 s and then fails, and no node starts on one that it cannot list. A `Folder` that could not be opened reads its files by their whole paths, so that their errors show. A refusal has the error of the history's last write.

**Test.** `EachDiskOperation.*`. It is in three parts for each folder and fault, and no longer kills at a read, which leaves the folder as the kill at the next write finds it.

**Cost.** Up to 2 s for each listing on a disk that stays bad.

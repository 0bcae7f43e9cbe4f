# Files hung or failed on a refusal that would have passed

**Found by** a tester of the clients.

**How it showed.** Of 35 small files, the last 4 to 16 said "Sending…" for good. After a freeze of 3 s, a member's file was "not confirmed", and a guest who was in was told that files are only for those who are.

**Cause.** A host dropped requests beyond ten a second with no answer, and took its own catching up for the guest's being out. The page took every refusal for final.

**Fix.** The host answers, with the true reason. The page tries a transfer, a message or a vote again when the refusal says that it will pass.

**Test.** `page.files_patience`.

**Cost.** A file waits for the message of the one before it.

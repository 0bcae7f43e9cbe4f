# Settings, backups and names as people give them were misread

**Found by** a tester of the operator's tools, one of the guards, and one who played a coordinator.

**How it showed.** `state = "~/meetings"` founded another meeting in a folder named `~`. `--config FOLDER` passed for an empty file. A key's backup with a byte order mark, or in UTF-16, was "not a key". `file get` missed a name whose accent was decomposed. A link given in the wrong place was printed whole in the error line.

**Cause.** Each took its bytes as they came.

**Fix.** A path in the settings may begin with `~/`, and any other `~` is refused, as is a folder. What is not ASCII is passed over in a key, whose checksum still guards it. File names are compared in NFC. Every error line has its invitations cut out.

**Test.** `Operating.ATildeInTheSettingsIsTheHomeFolder`, `TheKeysBackupIsTakenAsWindowsSavesIt`, `AFileIsFoundHoweverItsAccentsAreWritten` and `NoErrorLineHasTheLink`.

**Cost and limits.** Whoever has been using a folder named `~` must move it, or write `./~/meetings`.

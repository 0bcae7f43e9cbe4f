# On Windows, paths beyond ASCII were garbled

**How it showed.** A path that was typed with a letter beyond ASCII named another file. With `--state Zoë` the folder was `ZoÃ«`, and a file with such a name could not be sent.

**Cause.** The program's arguments are UTF-8, by its manifest. The C++ library of GCC 12.2 for Windows writes a path as UTF-8, but reads one as Latin-1. The platform's tests already ran in a folder with such a name, and passed, since they garbled it in the same way each time.

**Fix.** The linker replaces that one conversion, so every `std::filesystem::path` that is made from text reads UTF-8: see `src/platform/windows/paths.cpp`.

**Tests.** `Platform.APathBeyondAsciiNamesTheFileThatOtherProgramsSee` compares with a name that is written in UTF-16. Under Wine it fails if the replacement is left out of the link, and the other tests of the platform still pass. In `web/test/ports.ts` the packaged program sends and saves such a file. Neither has run on real Windows.

By hand, under Wine, such names also worked for the user's own folder, `--state`, `--config`, `--invitation-file`, `--certificate` and `guest-page`, across a kill.

**Cost.** A folder that an older program made under the garbled name must be renamed: see the changelog. The fix names a symbol of GCC's library, so run `./dev ports windows` after a change of compiler.

**Found by** somebody who is not recorded. A tester of the operator's tools checked the fix under Wine, and added its tests.

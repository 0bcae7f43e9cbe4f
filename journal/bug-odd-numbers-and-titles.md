# The command line misread numbers, and a title in the config file

**How it showed.** `chair places 010` gave eight places. With `title` in the config file, plain `join` went to the meeting of that name, and not to the last.

**Cause.** CLI11 reads whole numbers as C does. And every setting went to each command that has a flag of its name, though `--title` means something else to `join`.

**Fix.** Each whole number of `tidemesh` takes decimal digits only, so `--guests 1.5` and an empty word are refused too. `join` takes no title from the file. The lab's commands are as they were.

**Tests.** `CommandLine.WholeNumbersAreDecimal`, `.ATitleInTheConfigFileDoesNotChooseWhatToRejoin`.

**Cost.** None.

**Found by** a tester of the operator's tools.

# The settings named another state folder in each working folder

**Found by** a tester of the operator's tools.

**How it showed.** With `state = "meetings"` or `state = "$HOME/meetings"` in config.toml, `host` founded another meeting wherever it was run. Also, `chair admit --name` with a name from a list with CRLF vouched for that name and a space, and took a name of spaces.

**Cause.** Both values were used as they came.

**Fix.** A relative `state` is refused, unless the working folder is the file's own. One that begins with `$` or `%` always is. A vouched name loses the spaces round it, and one of spaces alone is refused.

**Not chosen:** to read the path from the file's folder, or to expand the variable. Either would silently found one more meeting for those who had relied on the old reading.

**Tests.** `Operating.TheSettingsNameOneStateFolderWhateverTheWorkingFolder`, `Operating.ANameFromAListIsVouchedForWithoutItsLineEnd`. **Cost.** An upgrade step.

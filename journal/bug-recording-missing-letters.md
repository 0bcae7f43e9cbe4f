# A recording showed names as boxes

**How it showed.** With only the DejaVu fonts, an Amharic, Hindi or Chinese name was drawn as boxes, with no warning.

**Cause.** The package asked for no font, and nothing looked whether a letter had one.

**Fix.** The package recommends the Noto fonts. Where a name still cannot be drawn, the start of its id stands beside it, and the recorder says so.

**Tests.** `RecordingTest.SaysSoIfNoFontHasAName`.

**Cost.** apt installs those fonts too, unless told otherwise.

**Found by** a tester who went through public reports.

# A phone's shared screen was marked as unreadable

**How it showed.** The ninth part of `page.phone` failed in two runs of two, after the mends of late frames, and was marked as a known bug. It was found in the checks before a merge.

**Cause.** Not shown to be in the product. That part passed in nine runs of nine, two at a time on a machine with three times more work than cores.
The two mends that were suspected cannot touch it: they act only on a hop that is taken to be even, and on loopback none is.

The same part, and no other, fails at once in a build that lacks `tidemesh-record`, since it goes on to record the screen. That was seen once here. Whether the two failures were of that kind is not known, as their output was not kept.

**Fix.** None. `page.phone` is an ordinary test again, unchanged.

# With no fault, some pairs played just under 98% (open)

**How it showed.** In [the check of the promises](promises-check.md) at 3cbffca, the outside case `control` had 20 of 290 pairs under 98%. The worst played 97.6%, and the loss was in the last 3 s. Nothing was wrong or late. One run at a43ff79, made to look for it, held.

**Cause.** Not found. The harness's delay line ran up to 20 ms late, which may have set it off, but the worst pairs lost 0.8 s.

**Test.** `known.faultless-dip` is expected to fail now and then. It needs root and idle cores, so it runs only with `TIDEMESH_QUIET_CORES=1`.

**Found by** the check of the promises.

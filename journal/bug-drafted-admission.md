# A changed host had a guest who chairs sign an admission for centuries

**Found by** a review of the known issues, by reading.

**Cause.** The page checked whom a drafted admission names, and not when it ends.

**Fix.** It signs none that ends more than 30 days and a year ahead of its own clock, and says why. That is the bound by which a chair's node already guards against members who lie about the date.

**What was turned down.** A bound of just 30 days would stop a chair from admitting anybody whose clock is a little slow. To go by the draft's stamp gains nothing, since the host chooses that too.

**Test.** `page.drafts`: "an admission lasts no longer than asked".

**Cost.** A guest whose clock is over a year slow must set it before admitting people. A changed host can still add up to a year.

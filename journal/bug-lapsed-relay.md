# A relay whose admission had run out shut out the only chair

**Found by** a tester who followed the manuals as a user. It was left over from [day 31](bug-day-31.md).

**How it showed.** A relay that first came after its admission's end waited at the door, and seated no guest. If the only chair was a guest with no other host, nobody could admit it.

**Fix.** Such a relay seats guests, as their last resort, and serves them nothing. They wait with it. A guest who chairs is shown the relay at the door, and may give one kind of order there: an admission. A relay that was removed seats nobody.

**Tests.** `ALapsedRelay.*`.

**Cost.** Its guests show it their names before any chair has admitted it again.

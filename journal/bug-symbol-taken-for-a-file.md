# Repairs of a thumbnail's key frame were taken for messages about files

**How it showed.** Honest nodes counted one or two `bad_messages` in four of seven stories of [the check](promises-check.md#the-breaches), on an overloaded machine. It had held before files came.

**Wrong guess.** That overload took a link over its budget, which also counts as bad. With a line of log at nine places that count one, two stories of 30 real nodes gave none and four. All four came from the reader of the files' messages, in a meeting with no files.

**Cause.** A symbol's first byte is a set bit and seven flags, so it can be anything from 0x80 up. Files, site reports and probes were marked by 0xfc, 0xfd and 0xff, and are looked for first.
0xfc is a relayed, seeded symbol of a thumbnail's key frame that answers a request. So that repair was always lost, with all else in its datagram. The other two need a key frame in an upper layer. Overload only made repairs more common.

**Fix.** The three marks are 0x5d to 0x5f, and stand together beside the other first bytes.

**Test.** `ASymbol.IsTakenForNothingElseWhateverItsFlags` sends all 128.

**Afterwards** the story that had counted four counted none, and nor did the chaired audit. That is one run of each.

# An upgrade from 0.1.0 muted a chair

**Found by** a tester of the operator's tools.

**How it showed.** Under 0.1.0 a deputy was muted by name. Then came `unmute --all` and `mute --all`, and the deputy could speak. After the upgrade it could not.

**Cause.** An old order by name was held against only the latest old order about everybody. That was the `mute --all`, which frees nobody, so the `unmute --all` before it was passed over. 0.2.0 hid this by adding an order by name to each `unmute --all`.

**Fix.** It is held against all that count. The ledger already kept them.

**Test.** `OlderLog.AnUnmutingOfAllStillFreesAChairAfterTheNextMutingOfAll`, which fails without the fix, and the case `upgrade-mutes-chair`.

**Cost.** In a log of 0.2.0 in which a chair's muting crossed a later `unmute --all`, the next `mute --all` no longer mutes that chair.

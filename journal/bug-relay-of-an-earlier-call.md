# A relay that ran for days was taken for one of an earlier call

**Found by** a tester of the core, on real nodes.

**How it showed.** A relay that had been in yesterday's call was cut off today. `vote` and `attendance` lacked its callers, with exit 0. So did `chat` the message of a member whose node had been left running.

**Cause.** A run's last sign moved only with its entries, and such a run writes none.

**Fix.** A run that has a link, and no sign in the last two hours, writes *opened* again.

**Test.** `AnEarlierCall.IsNotThatOfARelayWhichHasRunEverSince`.

**Cost.** Up to twelve entries a day for each node that stays.

# The forecast counted more places than the nodes would give

**Found by** a tester of the operator's tools.

**How it showed.** `chair check` said yes with 229 places for guests where there were at most 164. Two relays with `--guests 5` counted as 39.

**Cause.** A node turned its limit into upload at the largest seat, and the chair divided the sum by a smaller seat.

**Fix.** A digest sums what guests could have at three sizes of seat. That sum is concave in the seat, so a straight line between two of them never overstates it. A sum of the limits alone would not do: thin members' limits would lend places to full relays.

**Test.** `Forecasts.CountNoMorePlacesThanTheNodesWouldGive`.

**Cost and limits.** Two more counts for each region in a digest. Between the three sizes it can count too few: under a tenth in the test's cases.

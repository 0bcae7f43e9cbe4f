# A table of figures in place of marks on wording

## The problem

`./dev test` took 22 minutes on 32 cores, and scenarios that were known to fail took 43% of its long tests' time.
Of the 113 marks, 64 were allowed to pass or fail, and 60 matched the report's wording with negative lookaheads, some down to the digit (`was 33[0-4]`).
[Any change of timing dealt them again](bug-lucky-runs.md). The cheapest way back to green was one more guard for the seed that had turned red,
and no mark noticed what that guard cost in moves, links or control bytes.

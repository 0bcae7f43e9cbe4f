# Frames were played late on a path that is slower one way

**How it showed.** With 200 ms added to a camera's way out, four simulated seeds played 16,052 frames late. Behind an uplink like LTE's they played 277, and 4,105 between
two people with 155 ms there and 5 back. The judge left all of them out of its verdict once any last mile was over 10 ms lopsided, and said that every promise had held.

**Cause.** A link's clock offset takes half of the round trip for each way, and only 5.6 ms was allowed for the difference. No timing can show it:
see [the proof](../docs/promises.md#what-the-deadline-rests-on).

**Fix.**
- The judge reports every late frame. The lab has lopsided backbones and a wall clock for each node, and `chaos --lopsided` draws them.
- Each link keeps the bounds that causality alone gives (`mesh/causal_bounds`), and a feed carries their sum down the chain.
- The source puts its wall clock in the feed. The viewer takes off what the two wall clocks say that a frame is older by, never less than the timings ask and never more than causality
  allows (`relay/caution`). Repair and parity plan for that.
- A wall clock counts only while causality allows it on nine in ten of its node's links (`mesh/wall_witness`). One dissenter is always forgiven, and so are those that own to being refuted all round.
  Otherwise one wrong clock in a meeting of under eleven would silence all the right ones.
- `--prove-deadline` takes off all of the way back, and needs no wall clock.

**Tests.** `Lopsided.*` in `tests/chaos`, and `Promises.NoLopsidedLastMileExcusesALateFrame`. What is left is `known.lopsided-and-wrong-clocks`.

**Cost.** The protocol changed: a mesh message of 10 bytes on each link every 16 s, 3 to 15 bytes more in each feed, and one byte in an invitation that has the flag.

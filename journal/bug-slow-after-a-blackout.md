# When all restart at once, pictures are whole after 4 to 5 s, not 2 (open)

**How it showed.** `promises/check.py --seed 11101 --episodes blackout`: for 2 to 3 s past the grace, pairs missed 12 to 22% of frames. It shows in virtual time too, on each of four seeds.

**Cause.** After a blackout nobody has caught up, so nobody is a witness. In a traced run all 30 nodes sat out the 2 s search for a member with newer orders, and began to serve 2.0 to 2.2 s after they started. That uses up the grace.
Then every stream begins at once, as in a cold start, and took 2 to 2.5 s more to reach nearly all its viewers. Why that part takes so long was not traced.

**Not tried, on purpose.** A shorter search would let nodes with old disks agree among themselves, and serve somebody who was removed, before they have found the member who knows.

**Test.** `known.limits/blackout`. Its mark once asked for a slow recovery at just 14.3 s among the five worst breaches. It now takes any breach of promise 3 that begins in the two seconds from 14 s, and has floors of its own, above the usual ones.

**Found by** a tester of the core, with real processes.

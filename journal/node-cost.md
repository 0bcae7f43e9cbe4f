# A cheaper node: signatures in vector lanes

**The problem.** A node that watches 40 cameras took twice the processor time that it did before frames were signed. Checking signatures was a third of it.

## The check

No library that we found keeps a table for each key in C or C++. The one that uses AVX-512 is in Rust, runs only on that, and wants eight signatures at once, where a turn has three or four.
So the sum of a signature's points is spread over vector lanes: eight with IFMA, four with AVX2, and one elsewhere, all from one template (`wire/curve_lanes.h`).

In a real node, fetching the table's entries took 6.8 µs a check, which is more than the lanes then need to add them. An entry was two cache lines, with `2dxy` worked out beforehand. It is now only `x` and `y`, in one line, for two more multiplications.
That halves the tables, so a key's digits can have 7 bits, and the 63 terms fit eight rounds of eight. Inversion is by division steps, and GMP is no longer needed.

| a check, with 44 keys in turn, on a busy Xeon | µs |
| --- | --- |
| libsodium | 57 to 99 |
| before | 13.4, 16.7, 18.8 |
| one lane | 13.5, 14.1, 21.7 |
| AVX2 | 10.6, 16.1 |
| AVX2, with GCC left to reorder the products | 11.5, 12.7, 20.7 |
| IFMA | 6.1, 7.1, 8.0 |

Of the last, about 2 µs is the inversion, and 2.5 the sum. `fuzz/targets/signatures.cpp` holds each of the three to libsodium's verdict, and to each other at the edges of their limbs.

## A whole node

`bench/cost/deal.py` deals several builds out among the 42 nodes of one call, since whole runs differ by more than most changes gain.
These are cores a node, on a quiet EPYC of 32 cores that has AVX2 and no IFMA. Every run played at least 99.99% of its frames.

| | old | new |
| --- | --- | --- |
| the check alone, dealt out in two runs | 0.1195, 0.1174 | 0.1101, 0.1094 |
| 5079439 against 2108adb8, whole runs in turn | 0.1170, 0.1137, 0.1089 | 0.1017, 0.1126, 0.1029 |

So the lanes save 7% there, and a node costs 0.91 of what it did by the medians, with ranges that overlap. The goal is 0.6, and the floor about 0.4. With IFMA a whole node has not been timed on a quiet machine.
A profile on a busy one has the kernel at 27%, the check's own arithmetic and fetches at 12%, and hashing at up to 7%. The rest is thin, and seems mostly to wait for memory.

A script in d2301f87 builds from the profile of a simulated call, with link-time optimisation. It has not been run to its end, so it is not in the tree. Linking that way did find two pairs of classes with one name each, `Router` and `Answer`.

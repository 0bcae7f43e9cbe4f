# Build time

**The problem.** `./dev build` took 204 processor-minutes, and a change to one header in `mesh/` rebuilt most of the tree.

**Where it went.** The program and the lab took 61 processor-minutes, and the tests 52 more: 5 s a file, on an AMD EPYC. In a typical file of `guest/`, `route/` or `daemon/`, GCC spent
nine tenths of its time before generating any code. Clang's trace showed no single culprit: about a hundred `std::map`s, ninety `std::vector`s, sixty `std::optional`s and two large
variants, all members of classes that every file of the module includes.

| tried, on `src/guest` | s for one file | what it costs |
| --- | --- | --- |
| as it was | 11.1 | |
| a larger heap before GCC collects garbage | 9.7 | memory |
| the module's main header precompiled | 4.5 | 400 MB a module, in each build folder and in ccache. Member functions are still instantiated in each file. |
| **14 files compiled as one** | **1.6** | An edit rebuilds its whole unit, in 23 s. File-local names can clash. |

**Chosen: units** (`cmake/unity.cmake`). Everything, with the tests, went from 113 processor-minutes to 51, measured on a machine that was busy with other builds. The tests gain least, since most of their time is code generation.

| `./dev build` with no cache, on 32 cores, one run each | 374181e1 | with units |
| --- | --- | --- |
| processor-minutes | 214 | 115 |
| minutes, on a host that was short of processor | 9.3 | 8.1 |
| GB left behind | 4.2 | 3.0 |

That is 0.54, so not yet the half that was the aim. The program is still compiled three times: plain, instrumented and optimised. And 19 files of `daemon/` stay alone, mostly
because a local name of theirs is also in some header, which they may never meet. A rule that knew namespaces would let most of them in.

**What failed first.** Keeping apart only the files whose anonymous namespaces share a name left seven units broken. A local name also clashes with one in a header that only a neighbour includes; `using namespace` leaks;
`linux/tcp.h` and the IPsec library's macros clash with other system headers; and `heap.cpp` in a shared object file made every test link the allocator. Renaming would have mended those, but each new file regroups the
units and would bring out new clashes in code that nobody had touched. So the script compiles such files alone.

The linters read each file alone (`-DTIDEMESH_UNITY=OFF`), so a new file that lacks an include still fails. Windows builds use no units.

## A wider rule, and a compiler's wrong code

A rule that knew namespaces took the program from 179 compilations to 122. **It was taken back within twenty minutes: every camera then stayed at its floor,** in the simulator and on 600 real processes.

No name had clashed. `control/target.cpp` had joined the unit of `camera_rate.cpp`, `recent_limits.cpp`, `fair_rate.cpp` and `slowdown.cpp`. Those five alone show the fault under GCC 12.2 at `-O2`, and `target.cpp` with any one of the others does not.
`-fno-ipa-modref` ends it. `-fno-strict-aliasing`, `-fno-ipa-sra`, `-fno-ivopts` and `-fno-tree-vectorize` do not, and GCC warns of nothing. We found no undefined behaviour by reading, so we take it for the compiler's fault. It has not been reduced further.

Every build with units now has that flag, and the wider rule is back. The linters use no units, so they never see the flag. What it costs the node has not been measured.

| `./dev build` with no cache, on 32 quiet cores of an EPYC, in turn | 374181e1 | the wider rule, and no line tables in the instrumented program |
| --- | --- | --- |
| processor-minutes, three runs | 209, 190, 204 | 117, 112, 117 |
| minutes | 8.7, 7.8, 8.7 | 7.5, 7.4, 7.5 |

That is 0.57. The code has grown since the first table by more than the rule gains.

## The two guided builds

They took 71 processor-minutes, and the plain build about 50 more. Each compilation was timed by itself, at f408de69, on an EPYC that other work kept at a load of 50 to 110. So these are single runs, and only shares mean much.

| processor-seconds | before | after |
| --- | --- | --- |
| instrumented: compiling, and linking | 2,405 and 4 | 934 and 527 |
| optimised: the same | 1,353 and 415 | 910 and 357 |
| all of `packaging/guided/build`, with its call | 4,256 | **2,786** |

| change | what it gains by itself |
| --- | --- |
| What the training call never runs is linked from the plain build: web doors, the page, captions, minutes, and the daemon's commands and store where they are no part of a unit (`packaging/guided/guided.cmake`). | about 960 s, by those files' times in the first column |
| The instrumented node is optimised as a whole too, so each template's code is generated once. | about 100 s, by subtraction. One unit had gone from 39 s to 22, and we had guessed that the link would take back far less. |
| GCC collects garbage from 1 GB, not from 256 MB. | about 350 s. One unit took 39.4 s for 44.0, and 1,230 MB for 970. All builds have it, and ccache leaves it out of its hash. |

The units are those of the plain build, since no test would show a clash that only the guided ones had. The trained objects are linked first, or the linker could take a plain copy of a template.

**The node is as quick as before, within what we can measure.** The machine had no counters of instructions. So `bench/cost/deal.py` dealt the three builds out in nine calls, and `perf` sampled the last three:

| | plain | optimised, before | after |
| --- | --- | --- | --- |
| cores a node, the mean of nine; after over before ran from 0.93 to 1.11 | 0.110 | 0.099 | 0.100 |
| samples in the program's own code | 27,740 | 22,006 | 22,183 |
| samples in the kernel, for comparison | 18,847 | 18,556 | 18,150 |

Both training calls were short of processor. With the new program, `small-call` on real processes served every pair at 400 kbit/s.

| `./dev build` with an empty ccache, on 32 quiet cores of an EPYC, in turn | 374181e1 | d77f9b94 |
| --- | --- | --- |
| processor-minutes, three runs | 204.7, 192.3, 181.3 | **92.3, 93.8, 94.4** |
| minutes | 8.4, 7.9, 7.6 | 5.3, 5.5, 5.7 |
| GB left behind | 4.2 | 3.3 |

That is **0.49 by the medians,** so the half is met with little to spare: the three pairs gave 0.45, 0.49 and 0.52. We had aimed at 90. After each build, its program served every pair of `small-call` on real processes, at full rate.

## What could still be cut

| | processor-minutes saved | what stands against it |
| --- | --- | --- |
| no profile for `meeting/` | about 12 | We had taken it to be off a frame's path. It is 7% of the samples in the node's own code. |
| no late passes and no late inlining in the instrumented build | about 4: one unit took 29 s for 39 | The training call would need more cores, on a laptop too. |
| `./dev build` skips the plain `daemon` | about 8 | The guided builds now take parts of it, and `./dev demo` would replace the optimised program. |
| one precompiled header of the standard library in the two guided builds | about 4: 1.2 s on each of two files | |
| A file of `src/` stays alone only for a name in a header that it can reach. Today those of `tests/` keep a dozen alone. | about 4 | Each change of the units empties every cache. |

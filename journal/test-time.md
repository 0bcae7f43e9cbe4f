# Where the time of `./dev test` went

## The problem

It took 22 minutes on 32 cores: 4 min 25 s for two cold builds, one after the other, and 18 minutes for two runs of ctest, one after the other.
The aim was 10 minutes, with no check dropped.

## What each part costs

Each test was run by itself on a busy 32-core EPYC, and its processor time was taken from `wait4`. The builds are from Ninja's logs.

| part | core-seconds | how it is known |
| --- | --- | --- |
| optimised build | 2,240 | measured; 940 of it is test code |
| sanitized build | 3,510 | measured; 1,480 of it is test code |
| C++ tests in virtual time, optimised | 1,660 | measured |
| the same, sanitized | about 5,400 | 225 tests took 3.5 times as long as optimised |
| `call.*` but for the daily call | 1,480 | measured |
| `call.daily-call` | about 1,200 | measured on one thread, on another seed |
| `frames.*` | about 900 | a third of a run of the scoreboard |
| tests in real time, both builds | about 1,300 | 790 measured for the optimised build, in 1,450 s of wall time |
| lint | about 300 | 4 s for each new C++ source |

That is about 18,000 core-seconds, or 9.4 minutes of 32 cores. So the aim leaves no room for an idle core, and the old order had many:

- **Four tests run alone:** `page.guest_gallery` for 141 s, `page.deadline` for 49, and `run.SmallCall` and `run.Accidents` for 25 each. That kept 32 cores for 4 minutes, and used about one.
- **Each browser test reserves six cores,** and uses half of one on average: 620 s in all, so 3,700 core-seconds reserved.
- **Each ctest ended by waiting for its longest test.** Under the sanitizers that took up to 8 minutes.

## What was done

| change | what it gains by itself |
| --- | --- |
| [The scoreboard](scoreboard.md) takes three calls of 600 peers, and the shaken copies | 1,140 s on six cores each and about 550 s on one, by the old list of long tests: 4 minutes of 32 cores |
| The sanitized build and all that runs in virtual time go in the kernel's idle class, beside the tests in real time | the 4 minutes of the lone tests, and about 2 of the reserved cores |
| One ctest for the virtual tests of both builds, the longest first | one wait for a last test, where there were two |

No reservation or limit of a test changed. Whether the idle class really leaves a real-time test alone was tried first:
all of them, the four lone ones too, passed on five cores that idle-class compilers and simulations kept full, with the machine's load at 50.

The price: the second lane starves if something else keeps the machine busy. That happened in a trial, where listing the sanitized tests did not finish in minutes, so the listing is no longer in that class.

The whole was not timed on 32 free cores when this was written. The first lane is reckoned at 8 to 9 minutes: the optimised build, the browsers five at a time, and the lone tests.

## What was tried, and left

| option | result | why not |
| --- | --- | --- |
| Sanitize with `-O2`, not `-O1` | two tests, twice: 40.7 s against 42.5 | Within the noise. A first single run had suggested 19%. |
| `malloc_context_size=4` | 40.6 s against 41.6 | The same, and it shortens reports. The profile is flat: 70% is our own instrumented code, and 12% is ASan's library. |
| Sanitize with Clang 19 at `-O2` | compiles in 261 s where GCC takes 365; one test ran in 17.6 s against 19.7 | Clang evaluates arguments in another order, which may deal every simulated test afresh. |
| Test code at `-Og` or `-O0` | compiles 16 to 27% sooner | The simulated networks are test code, and would run slower. |
| Precompiled standard headers, and GoogleMock | 14 sources: 27 s against 36, and sanitized 35 against 42; ten tests: 36 against 47 | About 35 s of a cold run. It hides missing includes and complicates ccache. It is the next thing to take. |
| Leave the longest tests out of the sanitized run | up to 2 minutes | It drops a check. |

The first trial of precompiled headers for the tests showed a loss of 16%. GCC had silently refused the header, because one macro differed: use `-Winvalid-pch`.

## The second try

The tree had grown to 1,000 sources a build and 726 linted files. One cold run was followed on 32 cores that other work kept at a load of 50 to 140, so only its first minutes mean much.

| on the critical path | it took | what was done |
| --- | --- | --- |
| the optimised build beside the linters, before any test | 5 min 28 s | The linters are in the idle lane, and nothing waits for them. `page.tools` no longer reinstalls what ESLint is reading. |
| six tests that ran alone | 396 s of the lane's 731 | They go first, three at a time with ten cores each: about 135 s by their lengths. All six had passed beside that load. |
| one test of 30 seeds in a row | 235 s optimised, so about 14 minutes sanitized, and it could only start after that build | A test for each seed. |
| long browser tests that started last | up to 94 s | They have a cost, and start first. |

**The whole has not been timed since, and 10 minutes is not expected.** The two builds, the linters and the tests are reckoned at 25,000 core-seconds, which is 13 minutes of 32 cores with none idle.

### Precompiled headers

Parsing is 55 to 75% of a source's time. No one header is at fault: `meeting/meeting.h` draws in dozens of classes, and each instantiates its maps and deques. The commit
"build: try precompiled headers of the mesh and the meeting" gives each module one of three sets, each with and without GoogleMock.

| source | processor time, s | with them |
| --- | --- | --- |
| `route/trust.cpp` | 8.3 | 4.0 |
| `guest/seating.cpp` | 15.5 | 7.7 |
| `tests/meeting/absence_test.cpp` | 19.6 | 9.7 |

These are single runs on busy cores, and the first column was taken with `-ftime-report`, which inflates it. Reckon on 40% of both builds, or two to three minutes.
It was taken out because it was not finished. Of the first 400 sources two did not compile, as a private name (`Draft`, `kLongestMeeting`) met one from a header that they do not include.
The rest, the sanitized build and the cross builds were not tried. Each set is 110 to 290 MB. It is still the next thing to take. Unity builds were not tried: private names would clash far more.

## The third try

A run at 57db2101 took 30 min 16 s on 32 cores, though most of both builds was there already.

| from, min:s | what ran | idle cores |
| --- | --- | --- |
| 0:00 | three units of the daemon's tests | nearly all |
| 1:13 | the tests that judge timing | nearly all, by design |
| 3:57 | the tests in real time, the linters, and 95 steps of the sanitized build | few, as far as we know |
| 11:40 | the end of those tests, and the sanitized daemon's tests being compiled | most |
| 14:34 | the tests in virtual time: 25,700 s in all, of which 18,500 were sanitized | none, but for the last half minute |
| 29:28 | the scoreboard | most |

| what was done | reckoned to gain |
| --- | --- |
| The daemon's tests are compiled beside the daemon. `add_dependencies` had held them back until it was linked. | up to 3 minutes, and 1 more in a cold optimised build |
| `https` is declared early. Its one unit takes twice as long as any other, and Ninja 1.11 goes by the order of declaration. | only in a cold build |
| The linters start with the first build, and are stopped while timing is judged. | up to a minute |
| The scoreboard runs beside the tests in virtual time, once those in real time have ended. | half a minute |
| `long.txt` has 23 more tests. | seconds |

No test in real time has more jobs beside it than the 64 that it could meet before, but the last of them may now meet the second lane's tests, where the cores had been idle.

**Order can give little more.** With no cache the work is reckoned at 60,000 core-seconds, which is over 30 minutes with no core idle. The sanitized simulations are the largest part, and their profile is flat: one had 77% in our own code, 12% in ASan's, and no function over 5%.

# Windows and arm64

Relief workers have Windows laptops, and offices can spare a Raspberry Pi. The protocol has no clock, socket or file of its own, so nearly all the work was in the daemon.
**Nothing here has run on Windows or on a Pi:** only under Wine 8 and qemu 7.2. [docs/systems.md](../docs/systems.md) says what that leaves unknown.

## One folder, cut by job

| way | why not |
| --- | --- |
| Asio for everything | It reads one datagram in each call and has no receive stamps, and Linux would have lost what [cpu](cpu.md) gained. |
| A layer that imitates POSIX | The calls differ less than their meanings do. `SO_REUSEADDR` lets two programs share a port, a file that is open cannot be replaced, and a pipe cannot be polled. |
| **A header for each job, and a file for each system** | Chosen. The headers promise what the daemon needs, such as "replaced whole or not at all", and `tests/platform` holds all three systems to that. |

Linux's calls only moved. A relay that sends 14.7 Mbit/s at 2% loss took 1516, 1606 and 1437 ms of processor time in 30 s before, and 1549, 1568 and 1502 ms after, run side by side.

## When a datagram came

A loaded node reads its socket every 2.5 ms, and relies on the kernel's stamps to keep that wait out of its measurements. Windows has such stamps only on a card that an administrator has set up.
So a thread does nothing but read and stamp. The other way is to stamp a datagram when the node reads it (the commit "platform: try Windows with datagrams stamped when they are read"; it keeps the thread, so it
does not show what leaving that out would save). Both ran under Wine, side by side on a crowded machine, as the only relay of 4 cameras for 8 viewers at 2% loss, with no cap:

| stamped | runs that served all 32 pairs | mean delay in those | processor time in 30 s |
| --- | --- | --- | --- |
| as it comes | 6 of 6 | 8.6 to 10.4 ms | 4.0 to 5.9 s |
| when it is read | 5 of 6; in the other its estimate of its uplink ended at 1 Mbit/s | 9.0 to 10.1 ms | 3.6 to 6.2 s |
| (Linux itself, in earlier runs) | 6 of 6 | 5.8 to 6.2 ms | 1.5 to 1.7 s |

That is too few runs to tell them apart. The thread stays for another reason: the wait between a stamp and its reading is how a node [sees that its processor is short](late-nodes.md), and the other way always reads zero.
Wine passes socket calls through a server process, which is not counted here, so these times say little of Windows.

## A fault of the estimator, which a slow sender showed

Before that table, the node with the thread served 0 to 3 pairs in 4 runs of 9, and the other never failed in 6. The thread looked guilty, and was not. Under Wine a probe measures how fast the process can send:
80 to 150 Mbit/s, another figure each time, and each with a standard error of 1%. The estimator believed only two probes in a row that agreed, so it stayed at 6.5 Mbit/s for good, though every probe said ten times that.
Now two that are both higher raise it to the lower. The first check had passed, because it gave the node a cap, and a cap is believed. It gives none now.

## The local API

Windows 10 has Unix sockets, but Wine 8 does not, so they could not have been tested. A named pipe cannot be polled beside sockets, as the client library promises. So it is a TCP port on loopback, with a password in a
file that only the user can read. The file goes when the process does, and a client refuses one that no process holds: after a power cut, another user might have taken the port, and be sent the organiser's key.

## The double click

A node needs its invitation before it can exist, so `tidemesh start` serves a small page first, on a port and with a token of its own. The answer to its form is held back until the node has started,
and is then the address of the node's page, or the reason why it could not start. Handing one port from the first server to the second would have left no way to show that reason.

It keeps a console window, since that is the cheapest way to show that it is running and to stop it. A click in such a window selects text, and halts any program that then writes a line of its log; so selecting is turned off.
On Linux it opens no browser, because other users could read the token from the browser's command line.

## Libraries

They are built from Debian's sources, which apt checks, so the repository holds no copy of them and names no site. For arm64, Debian's packages are unpacked into the build folder; installing them would change the machine.

- **GMP is left out on Windows.** Its licence would oblige whoever passes on one static file to supply the means of linking it anew. It did only inverses and square roots, which are ten lines without it. GMP is quicker, so Linux keeps it.
- **OpenSSL reads no settings and loads no modules.** On Windows it would look in a folder that any user can make. It and ISA-L both have a `gf_mul`, so its own is renamed.
- MinGW's linker finds a weak function only in the file that calls it. Windows' headers define `near` and `far` as nothing, which broke the next code that was written; `prelude.h` undoes that for every file.

## What the checks found

`./dev ports` runs nearly 400 of the C++ tests on each system. The only tests of the protocol that have failed there were ones that failed on Linux too. One was rewritten, since gtest has only simple patterns on Windows.
Two are skipped: the one that needs Intel's library, and under qemu the one for receive stamps, which qemu does not pass on. The simulator is not built for these systems.

Then the packaged program is the only member with upload to spare, for 8 viewers at 2% loss and a deadline of 150 ms:

| | cameras | pairs served | worst pair | longest delay | its upload | pairs served once it is killed |
| --- | --- | --- | --- | --- | --- | --- |
| Windows, under Wine | 4 | 32 of 32 | 100% | 15 ms | 14.5 Mbit/s | 0 |
| arm64, under qemu | 1 | 8 of 8 | 100% | 8 ms | 3.7 Mbit/s | 0 |

**One run under Wine failed, and the cause is not known.** It served 32 of 32 pairs (worst 99.9%), but 10 s after it was killed its UDP port was still taken, so it could not start again, and the steps after that
failed with it. The three earlier runs that got so far had restarted. The folder's lock had been let go, so the process was dead; Wine's server, which owns the sockets, may have kept one that was being polled. That is a guess.
The check names a port. A node that is given none takes another if 7400 is not free.

Just after 9563f32 both meetings passed every step, the restart too. Under Wine, a first try on overfull cores had served no pair.
At 7a7b365 the run under Wine served 32 of 32, and then failed as above: the killed program's port was still taken. So that has happened in two of the six runs that got so far.
**It is Wine's fault.** A program of two lines that only sends to itself and polls left its socket with Wine's server after 4 of 16 kills. So the check now restarts that server before it starts the node again.
Of the C++ tests, 1,034 were run under Wine, and the 526 quickest under qemu, where the simulated meetings take 15 to 30 times as long. They found [a fault of the tests](bug-dtls-tests-real-clock.md), and none of the program.

**On busy cores, no pair is served under Wine.** It looked like a regression, and is the cost of Wine's server. The meeting ran on three cores, beside three programs that only spin:

| the relay | pairs served, of 32 | worst pair | in 15 s: Wine's server ran | the program ran | its two threads waited for a core |
| --- | --- | --- | --- | --- | --- |
| Windows, with nothing spinning | 32 | 99.8% | | | |
| Linux | 32 | 100% | | | |
| Windows, three runs | 0, 6, 0 | 25%, 93%, 13% | 6.1 to 6.4 s | 1.0 to 1.4 s | 9.1 to 10.5 s |
| Windows, with only Wine's server at nice -15 | 5 | 26% | 6.5 s | 1.1 s | 10.7 s |
| Windows, with the program there too | 32 | 99.7% | 3.3 s | 1.7 s | 3.7 s |

Every socket call is a round trip to that server, so the program sleeps and wakes about 10,000 times a second, and each time it may queue behind a spinning program. It asks Windows for a high priority, and given one by hand it serves all.
Its own processor time is no higher than in the first table. Only the last row, and the last run of the third, had those cores to themselves; with compilers there too, the last row's setting gave 0 of 32, with a worst pair of 96%.
While it is starved it takes its stalls for a full line, and spends up to 6 Mbit/s on probes, against 0.3 on Linux. What a busy laptop with real Windows does is still unknown.

Tried by hand under Wine, in network namespaces: it opened a router's port by NAT-PMP and by UPnP, was reached through it, and closed it on leaving. Ctrl-C made it leave in good order. Closing its window did not, as Wine ends the process at once.

Wine binds a socket to every address even when it is given one, and sends from the machine's first. A rule that was meant to block a guest's UDP so cut the node off too, which looked for a while like a fault of TCP on Windows.

## A fresh Debian 12

In a root from `debootstrap --variant=minbase`, `./dev demo` installed what it needed and played 99.92% of its frames on time. The package, installed in a second root with no build packages, passed `guest.test.ts`.
`./dev test` installed, built and linted, but the tests had only ever met Node.js 20 and Firefox 153. Debian's own are 18 and 140, and showed four faults:

- **No guest got in with Firefox 140.** It cannot export the public half of a key that it has imported, and the page called it too old. `guest/public_key.ts` works that out where the export fails.
- In Node.js 18 a server's `close()` returns nothing, and strings have no `toWellFormed()`.
- Firefox 140 holds Puppeteer's `waitForFunction()` to the page's security policy.

Firefox 153 once failed to reach the lobby of the installed page too. The page was then behind a symbolic link, and a copy passed; that the link was the cause is a guess.

Windows had stopped linking: GCC 12 puts an `inline constexpr std::array` of a deduced type among writable data or among constants, by the order of includes. Once that was mended, the meeting under Wine
served 14 of 32 pairs with compilers on its cores, and passed every step without them.

## The whole of `./dev ports`

At 39f86714, all 1,578 tests passed under Wine, and both packaged programs held their meetings. One test of 1,577 failed on arm64: its matcher took a struct for an empty optional, though the values were right. It passes with `Optional` around the same values. The whole was not run again.

At 2d547eff the Windows program passed every step of its meeting under Wine, and served 32 of 32 pairs. Of the C++ tests, the 2,019 that are no simulated calls passed, but for one that passed and was then timed out, since Wine's restarted services held its output open. At 1786633e the program was built again, and not run. Nothing was run on arm64.

## What the checks run, and what differs
1. It runs the C++ tests of every folder in `src/`, except those that start other programs or use Linux's own calls: the daemon's, the recorder's, the telephone's, `client_test`, `layers_test` and `publisher_test`.
2. It puts the packaged program in a meeting of Linux nodes that loses 2% of datagrams ([web/test/ports.ts](../web/test/ports.ts)). The others have too little upload, so they are served only
   if it relays. It is killed and started again, publishes and watches, serves its page to Chromium, takes in guests by UDP and TCP, and leaves.

| job | Linux | Windows |
| --- | --- | --- |
| `clock` | `CLOCK_MONOTONIC_RAW` and the time asleep; for the API, `CLOCK_BOOTTIME` | the performance counter |
| `udp_socket` | 32 datagrams in each call, stamped by the kernel | one in each call, stamped by a thread that only reads |
| `send_thread` | sends guests' datagrams from a second core | none |
| `overflow` | A user's buffers are capped by `net.core.rmem_max`. The log says when one overflows, and what to raise it to. | no cap, and no count |
| `metronome` | `timerfd` | a waitable timer of high resolution |
| `listeners`, `sockets` | the local API is a Unix socket | it is a loopback port [with a password](../docs/api.md) |
| `folder` | modes, `flock`, `fsync` | access lists, a lock file, `FlushFileBuffers` |
| `network` | `getifaddrs`, `/proc/net` | the IP Helper tables |
| `process`, `stop_requests`, `scheduling`, `heap` | signals, short time slices, huge pages | console events, thread priority, the browser |

If the linker finds an `inline constexpr std::array` defined twice, write out its element type and size.

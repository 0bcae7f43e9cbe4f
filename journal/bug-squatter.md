# Another user of the computer could learn the page's token from an open tab while the node was stopped

An open tab is mended, and so is one that is loading: `page.squatter`. On Linux, so is the token's use by another user. So is [its use by the squatter's page](#the-address-is-no-longer-the-key), but for a popup in Firefox.

**How it showed.** With the node stopped, a plain HTTP server took the page's port. A tab that was left open asked it for the page, token and all. When the node ran again, that token opened it.

**Cause.** The token and the port outlast a restart, so that an open tab carries on by itself. And a browser cannot tell whose program is behind a loopback port.

**Fix.** A tab that has lost its node asks for `/proof?CHALLENGE`, and sends the token again only if the answer is a MAC by the token. The MAC covers the port that the node listens on, because a node whose port is taken moves to the next, where the squatter could ask it. The tab learns that port as it loads, so it need not be the port in its address. Until the proof it fetches no worker's script either.

**Cost.** One path is answered without the token. A tab that comes through a forwarded port needs a reload if the node comes back on another port.

**What remains.** A reload, a bookmark or a restored tab sends the whole address before any of the page's code runs, and then runs whatever the squatter serves, with the camera permission that the page had.

**Considered for that.**
- A token in the fragment, a cookie or the tab's storage is open to the squatter's page, which has the same origin.
- A service worker could answer a reload, but the browser fetches its script afresh from the same port.
- The node could ask the system which user is at the other end. That would shut out forwarded ports and collectors of metrics, and would not stop the squatter's page, which runs in the owner's browser.
- A new token at every start would end bookmarks and reloads after a restart, which is how a tab follows an upgrade or another meeting.

**Why no fix keeps the page's promises.** The page's address is promised to outlast a restart, as a bookmark and for a reload. So one request, made by the owner's browser with nothing asked of the owner, must open the next run.
The squatter is sent that very request, and its answer runs in the same browser under the same origin, where it can repeat the request later. The node sees the same user, headers and storage either way.
Only an address that dies with its run would do, and then the owner must fetch a new one after each restart.

**An origin for each run** is in 080d2966, and was taken out again. Its trial, `web/bench/origin_per_run.ts`, restarts a node under Chromium. The open tab carried on, a reload and a bookmark worked, and the squatter's page got 403. But the camera's permission and the stored choices were gone, and the reload led to the lobby.
The argument above has a gap: the request that opens the next run need not be one whose answer the squatter's page can read.

- The page lives at `RUN.localhost`, under a token that dies with the run.
- The printed address holds no secret. It, and any earlier run's address, redirects there if the kernel says that the browser is this user's. A page of another origin cannot read where it led.
- The lasting token is fetched into the tab's memory, so an open tab still carries on. Programs read it from the state folder.

That keeps a squatter out of the node, even one whose page stays open. But a browser keeps permissions, storage and the ids of devices by origin. So everybody, on an unshared laptop too, would allow the camera and choose devices again after every start.
A program that adds `api` to the printed address would break, as would a port forwarded to another number, and Windows needs its own way to ask who is there. And the squatter's page would still have the camera permission of the tab that was reloaded. We judged that users lose on the whole.

A token for each run on one origin costs less, and would pass `known.squatter-reload`. It was not built: the squatter's page could leave a service worker, which sees the next run's address.

**A tab that was still loading** as its node stopped had the same hole, since its scripts' addresses held the token. So had one whose node stopped between its proof and its connection. `page.squatter` had been eased to wait for the tab.
Now the page's files, its forms and its socket go by a token that dies with the run. The proof's answer has a nonce, from which an open tab works out the next. The page names its script's hash, so the squatter cannot serve another. The test is as it first was, and also holds back each of four requests until the squatter has the port. It cost no address and no permission.

**No token can close the reload on one origin.** The squatter's page can leave a service worker. The browser then hands that the next address that its user opens, before any node is asked. So only the origin for each run is left, at the price above.

`page.squatter` was red although no token had leaked: it tries what it overheard as a token, and the node answered `/proof?` with anything after it. Now a challenge must be hexadecimal.

**Asking the system who is there** is now in, for Linux. The token opens the page only for the node's own user, root, and the user behind `sudo`. A socket that its program has already closed counts as another's, or requests could be sent blind. `metrics` stays open to whoever has the token, since collectors run as users of their own. `Entrances.AnotherUserGetsOnlyTheMetricsWithThePagesToken` fails without it.
It costs a port that is forwarded under another account. Where the kernel has no `sock_diag`, and on Windows, the token still decides alone: nobody could try there that no browser or virus scanner is shut out.
An origin for each run would close the rest, but has become dearer. The page now keeps unconfirmed messages in its origin's storage, so a reload after a crash would lose them.

**That was then tried.** `web/bench/squatters_worker.ts` lets a stand-in have the port for one load in Chromium, and closes its tab. The next server on that port has a new token, and sends `Clear-Site-Data`. It is never asked: the squatter's worker answers, and has the new address. At `next-run.localhost` the node's own page loads. So no token and no header can mend this on a lasting origin.
An origin for each run only where the computer has other accounts was thought through too. It misses services, and the page would lose unconfirmed messages by a condition that its user cannot see.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.

## The address is no longer the key

The conclusion above, that nothing can mend this on a lasting origin, took for granted that the address must open the node. It need only open the *page*, and a browser tells the node whether an answer will become a tab's document. No script can read that one.

**First attempt: serve the page, with a secret in it, only for `Sec-Fetch-Dest: document`.** A trial in Chromium 156, with a worker that passes the request on:

| the squatter's worker | the node sees | the worker reads the answer |
| --- | --- | --- |
| `fetch(event.request)` | `empty` | only a refusal |
| the same, with the static route `race-network-and-fetch-handler` | `document` | **yes** |

So that would have passed `known.squatter-reload` and left the hole open. Navigation preload gives a worker the answer too, though with a header of its own.

**What holds: a POST.** Both the race and the preload are only for GET. So the address gives a form that submits itself, and only the answer to a tab's POST holds the key. The page then takes the POST out of its history, so a reload asks nothing. The other ways in are each closed by themselves:

| way | closed by |
| --- | --- |
| The worker sees the addresses of the page's files. | Those go by a token that opens nothing else. The socket has another. |
| It serves a false script or style sheet. | The script's hash is in the page. The key is text, which no selector can match. A page that a worker controls starts nothing, removes it and reloads. |
| A frame | `Sec-Fetch-Dest` is `iframe`. |
| A popup, which its opener can reach into | `Cross-Origin-Opener-Policy: noopener-allow-popups` |

`page.squatter_scripts` plays all of these but the false files. Both of its tests fail at 374181e1.

**Cost.** One more request for each load. Addresses, bookmarks, permissions and storage are as they were. That is why it was chosen over an origin for each run, which closes everything but makes every user allow the camera again each day.

**Open.** Firefox 153 ignores that opener policy, and `same-origin` is no help against a page of the same origin: `known.squatter-popup-in-firefox`. It takes a squatter's tab that stays open, and a click for the popup. Windows is still not asked who is at the other end, so a program there can pass for the user's own. And the squatter's page has the origin's camera permission and storage while it runs.

## How a tab finds the next run
A tab that has lost its node asks for `/proof?CHALLENGE`, the one path with no token. It works out the next run's token only if the answer is a MAC by its key, over the challenge and the port that the node listened on before.

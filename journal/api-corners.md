# Corners of the local API

[The reference](../docs/api.md) had grown to 8,000 words, half of them on cases that few clients meet. These still hold, and are kept here.

| matter | what the node does |
| --- | --- |
| `handed_at` | One that is earlier than the last on its track counts as the last. One up to 10 s ahead counts as now, and beyond that is refused. |
| refused speech | Under a mute, or among louder voices, it takes no numbers, so it is not missed. A voice takes the place of one that is over 3 dB quieter. |
| closing a connection | Only after a wrong version, a first message that is not `hello`, a length out of range, or 16 MB unread. |
| `ask` in C++ | A request that times out may still be carried out, and its answer comes as a notice. `fd()`, `pump()` and `next()` never block. |
| catching up | A track's first frames are refused. Later ones wait up to 2.5 s. `get_invitation` waits 4 s, and a node that finds nobody answers from its disk. |
| a change of size | Both sizes come until the new one's key frame, or for 3 s. A short downlink lists the video as `shed`, and the thumbnail beside it. |
| `joined` | A node from the start page, with `--relay`, or with neither `--name` nor `--no-page`, only relays until a client joins. A visit ends 10 s after its last client has gone. At a node from the command line where no client has said `join` or `leave`, it lasts until the node stops. There, `present: false` before any use withdraws it. |
| `follow_removals` | After it, to watch only its own node does not join that node's user. |
| `tally` | If it is not whole, the time since the one before stays unknown. A guest's must be whole. |
| `out_of_touch` | It notices in 2 s with a link, and else in some 10 s. |
| `reach_unconfirmed` | A newcomer who gets in five minutes or more after the start confirms it. |
| `people_partial` | About a second after catching up, longer in a rush, and up to half a minute after a long sleep. `admit` with `all` is refused meanwhile. |
| warnings about orders | Up to 20 of each kind. A new order on that matter ends one, and eight days end a void order's, but for a closing. |
| `chat_missed` | It is set after 30 s, or when a number is missing from an author's. |
| `must_come` | It is set after 3 s with no majority. |
| a guest's chat | It comes in lists of about 16 KB, and `chat_complete` is false until the last. |
| a disk that hangs | After 20 s the action is refused as in force but not saved, and the node goes on trying. |
| bursts | 20 messages, and 100 orders. |
| `spread` | Refused after 5 s with no link, 15 s with no progress or 50 s in all, and after a dismissal. |
| camera places | 40 from a chair's first order on. A presenter displaces the latest camera, which goes to the head of the line. The spotlight has a place unless barred since. The first to share a screen has one after the presenters. |
| `screen` | While a client has the camera on, only its own flag counts. A clip's mark is repeated every 400 ms. |
| a `page` of people | Chairs, those who can be heard, and the rest, each by name. It is looked up every 2 s. |
| the attendance's `end` | `last heard`: a member saw it fall silent. `roughly`: it was only missed then. `or later`: it lasted at least so long. `unknown`: nothing was heard of its end. |

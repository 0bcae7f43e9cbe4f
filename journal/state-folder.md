# The files of a state folder

The manual names those that a user backs up. This is all of them, with what is lost without each.

These files lie in its folder `store`, but for the last two.

| file | what it is | without it |
| --- | --- | --- |
| `identity` | this member's secret key | the node comes back as a new member |
| `meeting` | an invitation with up to 24 members, kept fresh; up to four are behind NATs that let in only this node | rejoining needs an invitation |
| `meeting.previous` | the meeting before that; `--invitation-file` takes it | |
| `meeting-ID.link`, `.title` | the same for each meeting that it has been in, and its title | that meeting needs an invitation |
| `meeting-ID.titles` | its earlier titles | a `title` in the settings must be the present one |
| `meetings-order` | the meetings, the latest first | the times of their files decide |
| `meeting-ID.tickets` | the keys of the 32 links that it had before, in case one of them is the one in force | joining by an older link loses a newer one |
| `meeting-ID.log` | its orders. When it has grown by 32 MB it becomes `.log.previous`, and starts again with what the node still holds. | it is fetched from the other members |
| `meeting-ID.history` | its chat and visits, which are never cut. Once it is over 32 MB, the disk's last 128 MB are kept for orders. | it is fetched from the other members |
| `meeting-ID.files` | a folder with [the chat's files](../docs/files.md) that this node keeps | each is fetched again when it is needed, if a member who is present has it |
| `meeting-ID.history-length`, `.history-moved` | how long that file should be, and which logs of 0.1.0 or 0.2.0 have been copied into it. Their `.log.chat`, `.archived` and `.aside` stay as they were. | `chat` and `attendance` cannot tell if it has been moved away |
| `meeting-ID.mark` | an empty file, whose times show whether the folder is [a copy](../docs/history.md) | the folder passes for a copy |
| `meeting-ID.stamp`, `.stamped` | an empty file that is made anew at each start and stop, and a note of when. They show a backup that was put back. | without the first, the folder passes for a copy |
| `meeting-ID.key` | the organiser's key | nobody can be appointed or dismissed from here, until a backup is imported |
| `meeting-ID.hosted` | says that the key has been here | if the key is gone too, `host` goes back to that meeting only by its `--title` |
| `name` | the name that its user last had | the user's login name |
| `lobby` | whether its user has come through the lobby since `--name` was last given | plain `join` attends from its start |
| `cap` | the cap that was last set on the page, in kbit/s | no cap, unless one is given |
| `nat` | where the node was last seen, if that was behind a cone NAT | after a quick restart it can take itself for open, for about 10 s |
| `lines` | what the uplink carried on the last 16 networks, each known by its router's hardware address | a call starts at 3 Mbit/s, until the line is measured a second later |
| `cap-debt` | how far its latest probes ran ahead of its cap. A node that restarts within that second first waits for as long. | two runs together can exceed the cap in that second |
| `page-token` | what lets a browser open the page | the page has a new address |
| `page-address` | where a second `tidemesh start` finds the page | it says that a node is running |
| `calls` | beside `store`, at a chair's node: what each call's [report](../docs/overview.md) is made from | those calls have no report |
| `api.sock` | the [local API](../docs/api.md), while the node runs | |

Each file is replaced whole, so a crash or a power cut leaves the old one or the new. A log is only added to, and a torn or damaged record in it is skipped. A damaged file is kept as `NAME.damaged`.
One that cannot be read is tried for 2 s, and then left for the next start: the node does without the organiser's key, or comes as the member in `identity.spare`. A node does not start on a disk that is read-only.
One that turns read-only or full later does not stop the call: the node says what happened, goes on, and tries each failed write again every 2 s.
Meanwhile an order, `import-key` or `forget-key` takes effect but exits 1, as it is not saved, and so does `tidemesh leave`. Ctrl-C says what is lost, and exits 0.

Versions 0.1.0 and 0.2.0 kept these files at the top. The first start moves them into `store`, unchanged, and goes on if it was cut short. Those versions do not look there, and start as a new member with no meeting. Later builds up to 561f9996 take the form feed that ends a stored link for damage, and do not go back to that meeting.
If a meeting's files lie at the top beside a `store` that is in use, as when an old backup is copied over it, the node does not start, and says how to choose one set.

# Those who were out kept places, titles and media keys

**Found by** a review of the known issues, by reading. Each was then shown in virtual time.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Locked-out guests filled a host, and one who was admitted found no room. | A place went to whoever came first. | Whoever is furthest from being let in gives way. A ticket is taken before the place. | `GuestsAtTheDoor.Who*` |
| A removed member got each new title. | It was among the grounds that any node sends to those at its door. | Only a node that is in and has caught up sends it, and never to the removed. | `TheTitle.*` |
| Somebody whose certificate ran out kept the media keys for a minute. | Only a new order drew a new key. | So does a change in the number of lapsed certificates, which is looked at every 5 s. | `GuestsAtTheDoor.OneWhoseAdmissionRunsOutSoonLacksTheKey` |
| A node that lacked a later page of a dismissal gave new keys to those whom that chair had admitted in vain. | A key named only the first page. | It also names each page that voids an admission, or an order on the door or the link. | `Removals.NorIsADismissalWithoutThePageThatVoidsAnAdmission` |

**What failed.** It was not enough to leave the title out of a removed member's grounds. It came with every node's own grounds, and from those in the waiting room, who are not told who has been removed.

**Considered.** A key could name all pages of a dismissal. Then every relay would hold back keys for the seconds that a long one takes to spread, though it mostly voids nothing.

**Cost.** One more change of keys when a certificate lapses at a closed door, and one for each such page.

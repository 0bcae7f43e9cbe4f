# Smaller faults of the pages

**Found by** a tester of the pages.

**How it showed.** See the table.

| fault | now |
| --- | --- |
| A deputy who had left could not be dismissed. | Relays are listed with `chair`. |
| *Replace the link* was refused with a flag that the page lacks. | The page asks whether to do it now. |
| With no host, a guest chair's door, link and attendance buttons did nothing. | Each says so. |
| Pressing one choice ten times used up the ballots. | The choice that stands is not sent again, and the last ballot says that it is. |
| *Send* ignored a pasted picture. | It sends it. |
| One region had three rows in a report, which did not say that it is a part. | A region keeps its row when its member changes, and the report says what it covers. |
| A reload lost the way to the transcript, and a download left out the open line in silence. | The way stays, and the file has a note. |
| The waiting room was in no order, and warned of no namesake. The only chair could leave it unawares. | It goes by arrival, and the chair is warned. |
| Earlier chat was unread after admission, news kept its language, and dialogs stayed open over a removal. | No longer. |
| Turning a field line on or off told of faults that were none. | It starts its counts afresh, and blames no host. |
| Notices and the chat were squeezed on small phones. | They wrap, and a shared screen gives way. |

**Cause.** Each was a case that its view had left out.

**Fix.** As in the table.

**Test.** `page.chairs_page`, `page.guest_orders`, `page.reload`, `page.files_patience` and `Timelines`. The field line's two notices, the order of the waiting room and the room for the chat have none.

**Cost.** None.

# Four things that the page said wrongly, or not at all

**Found by** a tester of the clients, in Firefox. Each showed in Chromium too.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Once "That may not have been done" was dismissed, further orders got no answer. | A notice was known by its words. | News is also known by when it was told. | `page.guest_orders` |
| Turning the field line off said "Nobody in the meeting answers". | The 8 s of patience ran from the page's start. | They run from its last host. | `page.field_line_switch` |
| After the captions had ended, a new tab had no way to the transcript. | Only a tab that had seen a captioner offered it. | A page that knows of no captions asks for this call's, until some come. | `page.closed_tab` |
| A typist whose page was reloaded or closed during a break came to the lobby with lines unsent, and no notice. | Only *Leave* gave that notice. | The lobby looks at what the browser has kept. | `page.closed_tab` |

**Cost.** A page that comes within an hour of the captions' end fetches up to 64 lines once. One on a field line does not ask, and so still offers no transcript then.

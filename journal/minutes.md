# Minutes

**The problem.** A new user wanted one thing to mail after the call. There were four reads, in three formats. The attendance was raw visits of all days, and no button saved the chat.

## Choices

These were weighed on paper. Only the chosen one of each row was built.

| question | chosen | not chosen |
| --- | --- | --- |
| The format | One HTML file, with no scripts and a policy that forbids them. Every device opens it and prints it, with its own fonts for any script. | PDF needs fonts and shaping in every node, on Windows too. DOCX needs a ZIP writer, and a program to open it. A ZIP of CSV files cannot be printed, and CSV is where formulas run. |
| Who makes it | A client of the local API, in C++ (`src/minutes`). The command runs it itself. For the page and the API, the node runs it on a thread, against its own socket. | Inside the node's loop: it would need its own copy of each rule on who may read what, and a long chat would hold up frames. In the page too: the totals would be written twice. |
| What a call is | A local day, whose start moves to the end of a call that is going on at midnight. Days then divide time, so each row is in exactly one. | The transcript's "since the last gap of an hour": a chair who comes back for the minutes makes a new call, and one room's screen that is never turned off makes all calls one. Plain midnight cuts a call in Manila in two. |
| Whole | The worst of the four verdicts, and proved up to the earliest of their moments. | A fifth kind of question to the keepers, which would be a second meaning of whole. |

Being a client is what keeps the promise that the minutes show nothing more than the separate reads: there is no other way in. Working groups were built meanwhile, and their sealed chat needed no rule here, only a label.
The cost is that it reads all days to keep one, as `tidemesh chat` does.

## What nearly went wrong

- **The transcript's verdict counts the gaps of every day.** Taken as it comes, one lost line would have made all later minutes exit 1, which is the daily false alarm that the keepers were built to end. So the minutes ask `confirm`, and look for gaps in their own day's lines. A gap before the next day's first line counts against both days.
- **The time of the question was this computer's.** With its clock two days fast, the minutes claimed proof up to the day after tomorrow. With it a day slow, they found no call. The rows go by the members' date, and now so does the question. Members whose own clocks were so wrong had the right day from the start.
- **An empty day** is an error only if the record is whole. Otherwise no rows show nothing, and the file comes with its warning.
- **A message's second line** could have passed for somebody else's message, or for a formula once pasted into a sheet. It is marked, and its tabs are spaces.

## A guest's minutes

Its host makes them as it makes its own, and takes out its working groups' chat. A chair may read all the rest. They lack that guest's own rooms, which the host cannot open.
The file is then opened from the disk that the guests' page is on, and its author is another member. So the page puts its own policy against scripts in front.

## Left

- Inside the Spanish file, a verdict's reason stays in English.
- A row is dated as the separate reads date it. One that a wrong clock has put on another day is in that day's minutes.

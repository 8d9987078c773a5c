# The status page lists the trash, and acts on it

**Problem.** The page listed only the status's detaches of 1,000 objects or more, without bytes or times. A lost folder of 50 documents was not on it, and it could do nothing about any.

| question | options | chosen, and why |
| --- | --- | --- |
| Where the list comes from | A longer list in the status; `preview` | `preview`. Every scrape would pay for a longer status. A preview asks every partition, so the page rests for ten times as long as the last one took, from 2 to 15 s, and a hidden tab asks nothing. Its cost on 1,000 nodes is not measured |
| What a row is | A subtree, as in the command; a commit | A commit, since undo and approve take one. An emptied folder would fill the page with its tops |
| When it was detached | The ledger's age of the TID; the TID as a time of day | The TID. The age costs a call to the leader for each commit. After a leader's clock has been ahead, the time shown is ahead too; the due time is not affected |
| What an undo will do | A dry run in the gateway; the feed and two `versions` calls | The calls that exist. They cannot list a commit of over 10,000 writes or one that has left the window, and the dialog then says so. The undo checks everything again, and a conflict becomes a second question |
| Which token may act | A call that names the token's role; asking for the ticket first | The ticket. It is needed anyway, and a repeat with it acts once |

- Tables were replaced whenever a figure changed, which would take the focus from a button beside a countdown. `update` now changes only the nodes that differ, and buttons have no listeners of their own.
- Rows move as commits come, so a click can hit another row. The dialog names the commit, its time and its size.
- A first test of the version column passed while the column was empty: nodes that run from class folders have no version. A screenshot showed it.
- Resume first added up the due rows of one page. Under load it said 4,355 objects, and about 6,000 went in the first seconds. It now gives a range, whose top counts all that is on later pages.

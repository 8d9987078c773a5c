# Metadata, and lists of the window's past

## The problem

ZODB's `undoLog` and `history` show who made each commit and why, newest first. Winnow kept no such text, and its feed only goes forward: the last 20 commits of a window of days meant reading all of it.
A read `at` an object's version also fails once that TID has left the window, though the version may have been current a second ago.

## Choices

Only the first option of each table was built. The others were rejected by reasoning.

| where metadata lives | |
| --- | --- |
| **A row for each commit that has any, in the ledger's table** | Other commits pay nothing. Expired rows are one range of keys, so erasing them compacts only that range, once in 30 s |
| In the feed's pages | Every gateway would fetch and cache it, and the whole feed would need erasing |
| As an object that the commit creates | It needs no server change, and is erased like a body. But every commit would make an orphan, and so a sweep |

| going backward, in tables that scan only forward | |
| --- | --- |
| **Follow the links that the rows already have** | A page of the feed names the TID that it follows, and a version is the key of the row that it replaced. It also lists what earlier releases wrote |
| Rows with reversed keys | A second list of all commits, which lacks those from before an upgrade |

Exports and backups leave metadata out. A restore gives new TIDs and no past, so there would be no commit to attach it to, and names of users would outlive their window there.

Metadata waits in memory for the next save. The leader puts off commits that have some while that is over a 32nd of the smallest heap.

# Preview, explain and the status from the marks

**Problem.** Each of them searched the present graph and guessed at the past. The preview lost tops after moves and had no second page.
`winnow_detached_objects` came from the early sweeps, so it missed a detach whose search outlasted the window, one behind smaller ones, and any under a pause or a hold.
The judge now records what each commit detached. This entry replaces [explain-and-preview.md](explain-and-preview.md), [preview-that-hides-nothing.md](preview-that-hides-nothing.md) and [sets-in-use.md](sets-in-use.md).

Options that were not built were rejected by reasoning, and have no figures.

| question | chosen | rejected |
| --- | --- | --- |
| The order of pages | By the commit's size as judged. Every partition knows it and it never changes, so each keeps one more key for a detach, and a page merges the first few of each | By each subtree's present size: no partition knows it, and with millions of equal commits of two tops each, every page would read them all |
| A page's end | After whole commits | After 1,000 rows: one commit of 1,500 single tops would push the next largest detach off the first page |
| Totals | Running sums of the marks in rows, plus the bitmaps' sizes | A scan: its cost grows with the window. One is still used with `since`, within a budget |
| Bytes of a bitmap's objects | The copy that is asked reads the rows in idle time, and says when it has finished | Reading them when the verdict is applied: all three copies would stall for a large detach |
| The way to the status | The judge's copy gathers a summary each second, and the ledger logs it when it changes | The leader's memory: each election would clear the alert |
| Sets in use | Each copy notes uses of objects whose marks are older than the window. The ledger compares the two TIDs' ages | The samples and searches that it replaces |
| `explain` | Its walk upward stays, for the path and the last use. The mark gives the commit, and the fate if the walk runs out of time | The mark alone: it is wrong while the judge is behind, and lacks the last use of what is above |

**While the judge is behind,** a mark is used only if the whole walk upward met no use after the last judged commit. Linking the object again and cutting it again
would have used something that is above it now. A preview then advises no former parent, since an unjudged commit may have detached that.

**What failed.** The sums were first taken to fall at each Execute. The index hears of a large Execute in steps, so they were too high just after one.
The simulator found that in 8 of 260 seeds, once half of its previews asked for one commit a page. A sum now leaves out what has not been folded yet.

At first `explain` gave no advice for a commit that was not judged yet. The test of the commands showed that a chain of 1,200 links takes the judge over half a second.
It now reads the last dated change of each row on its way, which names the cut exactly if nothing has been linked or used there since.

A commit of 60,000 unlinked objects was searched in 256 groups, one after another, and had found 4,465 after a second. In four groups it had found all after 1.5 s, though its verdict was not yet logged.

The oracle took a commit for known once it was in the log, and so failed a preview that began 4 ms after an unacknowledged one. It now demands every commit that a client has heard of. Likewise, an Execute counts once every ledger member has applied it.

**Cost.** With 37,820 one-object detaches pending on 4 partitions, on four shared cores, a page of 1,000 took 73 to 234 ms and one of 30 took 33 ms. Millions were not tried.

**What changed for users.** A deletion inside a detached folder no longer has a row of its own: its objects stay under the folder's commit, which is how the sweep limit counts them.
Tests that expected "not known" for the commit now demand the exact one.

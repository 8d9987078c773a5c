# The page's Resume trusted its plan for two minutes

**Found by** an independent tester (a model), in a browser. The dialog said that nothing was due, or that another pause stood. After the click, thousands of objects went at once.

**Cause.** Only a plan's age was checked. A ticket did not help, because a resume undoes no other resume.

**Fix.** At the click, Resume and Approve take a new ticket, look again, and ask again unless the plan is still true: the same pauses stand, no hold has ended, the window is no shorter, and no commit has more due than was named.
The order then has `ifNext`, so the ledger refuses it if any other order came after that ticket.

| option | outcome |
| --- | --- |
| Compare the dialog's text | Not built. Under load something falls due every moment, so Resume would never act. The plan names what falls due within 30 s instead |
| Outdate every resume by any newer order | Not built. Two jobs that each end their own pause would fail one another |
| A new field in the existing orders | Dropped. The log has a hash of each order's bytes, which both releases must work out alike |

**A wrong guess.** New kinds of order seemed to need no more than a tag. The hash encodes an order in the base schema, and threw on them. Each order is hashed in the schema that brought it.

**Cost.** A second preview at each Resume. Until an upgrade is finalized, only the page's own check guards the order. A hold that expires between that check and the order is not noticed.
In a busy database, a Resume that is confirmed more than a window after it was shown asks again.

**Tests.** `ReclaimingPageTest`, and `OrderStoriesTest.aResumeThatCountedOnAnotherPauseIsRefusedOnceThatHasEnded`.

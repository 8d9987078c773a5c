# A worker that could not send cost its receivers their shares

- **Found by** `WalkedOnceStoriesTest.aWorkerThatReachesNoOtherCostsOnlyItsShare`, after an unrelated change had moved its random draws. Nine of twelve shares were walked again, where two would do.
- **Cause.** A sender was blamed only if it missed over half of all workers. One that had ids for only a few had those replaced instead, again and again.
- **Fix.** Of a failing link's two nodes, the one with more failing links is blamed. Links that have already cost a worker still count.
- **Measured.** Over 150 seeds of that story, two had lost too many shares or failed. Now all lose two.

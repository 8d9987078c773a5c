# With 30,000 questions, a status stopped all commits

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** With `/metrics` scraped every 15 s, one editor made no commit in 60 s.
- **Cause.** For each question, `StatusReport` copied and searched the list of all, on the leader's loop. Every tick and every step of a sweep also read them all.
- **Fix.** The ledger's `Questions` knows which stand, and their tops, so ticks and the gate look up what they need. The blockers name eight.
  The full list is made on another thread, callers share one, and the replies to a status and to `GetTerms` are encoded there too.
  Listing only the first questions was rejected, since programs look for their commit in that list.
- **What is left on the loop.** Copying the list's references, for a status, a save or changed terms. A new limit looks at each question once. An approval passes over the approved commits, and the first sweep after it over the standing ones.
  A collector still fetches all questions whenever one has changed.
- **Measured** once: the same editor made 908 commits in 60 s, and waited 0.2 s at most.
- **Test.** `LedgerTest.aStatusCostsNoMoreForEachQuestionAsTheyGrow` counts the bytes that one status allocates. For 4,000 questions, 0.4.0 took 267 MB.

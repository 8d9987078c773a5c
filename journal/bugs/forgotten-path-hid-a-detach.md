# A detach was taken for an edit, once the path above it was forgotten

- **Found by** the simulator: seeds 8397, 15401 and 18549 of `3f65e7e5`. 30,000 seeds of `54c42250`, which has the same hole, had been clean.
- **How it showed.** A large folder was cut, pasted into a small one, and dropped with it. The question about the large folder named the cut, and the small folder's own objects went unasked.
- **Cause.** A commit that only edits inside a detached set is not counted with what an earlier question covers. `OrphanCount` took a commit for such an edit if it found no path from the root to the dropping parent.
  That walk followed each row's last drop. It found no path if a row had lost two references since, or if an ancestor had been reclaimed, and took "not found" for "none".
- **Fix.** `Reachability.mayHaveReachedAny` answers yes in both cases.
- **A wrong guess.** The batched climb was hours old and looked guilty. Printing each commit's count showed the older rule.
- **Cost.** An edit inside a waiting set may get a question of its own, if the rows above it have lost several references since. That asks too much, and never too little.
- **Tests.** `ForgottenPathStoriesTest`, both seen failing.

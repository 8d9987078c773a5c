# Relinking the preview's rows missed most tops

- **Found by** an independent tester (a model), who read it in the code. A story confirmed it.
- **How it showed.** A commit emptied a folder of 12,000. The preview had a row with several tops, and named one. Once the commit could not be undone, the runbook's "relink each row" saved one document of that row.
- **Cause.** `relink` took only ids, and nothing listed all the tops.
- **Fix.** `relink --commit` asks each partition of the index what still has the commit's mark. Up to 10,000 orphans are read, and get the tops that they have now in one commit. A larger detach gets the tops that the judge noted, and is looked at again after the next verdict.
- **Options.** The noted tops alone miss what a later commit dropped inside the trash, and what has outlasted its top. Reading every orphan would be exact, but a detach may have 50 million. A field in `relink` would be ignored by a gateway of 0.4.0, which would then link the root, so it is a call of its own.
- **Cost.** It needs the index and the judge. If over 10,000 orphans are left with no noted top, it may link some that another would have reached.
- **Tests.** `RelinkOfACommitStoriesTest`.

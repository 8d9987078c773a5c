# A commit that was refused for a reused request id could be stored later

- **Found by** an independent tester (a model). An id committed; 595 s later other content under it was `INVALID`; 30 s after that the same request was stored.
- **Cause.** That fault passes when the first commit's id is forgotten, and it was not among the grounds that [the ledger logs](refused-commit-stored-later.md).
- **Fix.** The gateway has it logged as a fifth ground, and gives the answer that the ledger has after that.
- **Not chosen.** Logging it wherever the ledger finds a reuse. That path is not paced, and a relink uses it only to ask.
- **Cost.** Such a refusal takes one more call and one record.
- **Test.** `CommitPathStoriesTest.aRefusalForAReusedRequestIdOutlastsTheCommitThatHadTheId`.

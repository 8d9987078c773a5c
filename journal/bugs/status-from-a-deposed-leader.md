# Not a bug: the status of a deposed leader

- **Found by** a model, by reading the code: `Status.Get` seemed not to confirm that its leader still leads.
- **Why it is not real.** Each status begins with `Steward.recordAnalysis`, which waits for a batch of this term to commit.
- **Test.** `CommitPathStoriesTest.aDeposedLeaderThatIsUnawareGivesNoStatus`.

# A deposed leader told collectors the old sweep limit

- **Found by** a model, reading the code.
- **Cause.** `GetTerms` was answered from the member's state, with no proof that it still led. A sweep that hears that the limit cannot bind settles candidates uncounted, and nothing checks that later.
- **Fix.** The answer waits for the same proof as a read. Of the other unconfirmed answers, `GetWindows` and `GetAge` can only make a window or a backup's scan seem younger.
- **Cost.** One round to the members, shared with reads.
- **Test.** `ReadStoriesTest.aDeposedLeaderDoesNotTellTheSweepLimit`. It shows the stale answer; no wrong deletion was staged.

# A lowered sweep limit did not stop a pending detach

- **Found by** an independent tester (a model).
- **How it showed.** The limit was lowered to 30,000 inside the window of a detach of 40,008. Nothing was asked, and the objects went.
- **Cause.** The new limit ended the early sets. Their coordinators found them again under terms that they had cached, so each closed its own share uncounted.
- **Fix.** A Close names the limit under which its set was found, and the gate refuses one that is higher than the present limit.
- **Not chosen.** Dropping the cache when a set ends leaves a search that was already under way.
- **Cost.** A search that a lower limit overtakes is made again.
- **Tests.** `SweepQuestionStoriesTest.aLimitThatIsLoweredInsideTheWindowStopsSetsThatWereFoundBefore`, with the mutant `count_under_the_limit`; `LedgerTest.aSetThatWasFoundUnderAHigherLimitIsNotClosed`.

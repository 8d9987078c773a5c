# A store that crashes inside a large transaction copies its whole partition

- **Found by** an independent tester (a model), on 0.5.0. **It is open.**
- **How it shows.** A store was killed while it applied a transaction in parts, and stayed away for over a minute. It had missed at most 80 MB, and fetched all 381 MB.
- **Cause.** Catching up in place divides versions by one position, and a store that stopped between two parts has some versions above its own. So `StoreKind.canCatchUp` refuses, and a new generation is filled.
- **Not yet tried.** Catching up could begin from the position before that commit, and take a version that it already has for a repeat.
- **Test.** `LargeTransactionStoriesTest.thoughItShouldFetchOnlyWhatItMissed` is expected to fail.

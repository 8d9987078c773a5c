# A `requestId`'s limit counts UTF-16 units

- **Found by** an independent tester (a model).
- **How it shows.** The limit is 1,000 characters, but an emoji counts as two, so 1,000 of them are refused.
- **Cause.** `RequestChecks` uses `String.length`.
- **Fix.** It counts code points.
- **Test.** `BadInputStoriesTest.aRequestIdOfAThousandCharactersIsTakenWhateverTheyAre`.

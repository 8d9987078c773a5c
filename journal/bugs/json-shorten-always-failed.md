# `add-hold` failed for ever if its JSON had the field `shorten`

- **Found by** an independent tester (a model).
- **How it showed.** Any request with that documented field, even `false`, got `UNAVAILABLE` and the advice to repeat it.
- **Cause.** `JsonReader` had no case for booleans. It is the only one in any request.
- **Fix.** It reads `true` and `false`, and calls anything else `INVALID`.
- **Test.** `JsonApiTest.aBooleanIsReadAndNothingElsePassesForOne`.

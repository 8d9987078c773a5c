# After an edit of the trash and a rebuild, another approval can take a question's orphans (open)

- **Found by** the simulator. An independent tester (a model) saw that the oracle excused it with no failing test.
- **How it shows.** A detach awaits approval, a later commit drops an object from inside it, and the index is rebuilt while there is other old garbage. The object is counted for another question, and goes with that approval. Nothing goes without any approval. The questions' counts can be wrong in both directions.
- **Cause.** The ledger keeps only a question's tops and its count. The object hangs from none of those tops, and the edit is older than the build's base.
- **Options.** Those in [the design](../lasting-questions.md) would fix it, at the costs given there. None was built.
- **Test.** `LastingQuestionStoriesTest.whatHasLeftTheTopsWaitsForTheApprovalOfItsOwnDetach` is expected to fail.

## What the oracle lets pass

- `Protections.wasApprovedElsewhere` excuses this bug, and `LargeDetaches` takes an approval of an object's mark for the object's own. Both should go with the fix.
- Neither compares a question's count with the truth, unless it is 0. Such a check would need the same excuse for edited trash. Only the stories assert counts.

## A history that is not explained

`LargeDetaches` counts a whole detach while its tops are away, and an approved mark does not override an earlier wait. With those two rules, history 439 of `ProtectionHistoriesTest` (`-Dfirst=439 -Dhistories=1`) fails with `PAST_THE_LIMIT`. Without them it passes. It is the only one of 700, and it is not known whether the product or the oracle is wrong.

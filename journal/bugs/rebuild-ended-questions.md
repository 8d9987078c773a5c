# A rebuild ended or shrank questions of the sweep limit

- **Found by** an independent tester (a model), on real processes, in three ways.

| how it showed | cause |
| --- | --- |
| A rebuild inside the window ended a question, and 1,204 objects went unasked | The replay saw the later paste, and took the asked commit for a move |
| After a rebuild, relinking 120 of 600 tops let the other 480 go | The new index had one top for each group of old garbage, and the review withdrew the others |
| With two questions, a rebuild erased what both undos needed | All their orphans were given to a made-up commit, and both were recounted as 0 |

**The common cause.** The review took whatever the new index did not know for reachable again. [The fix](../lasting-questions.md) has it withdraw a top only on evidence.

- **Tests.** `LastingQuestionStoriesTest` and `ProtectionHistoriesTest`, with the oracle's `Protections`. On the old code 11 of the first 24 histories failed. On the new, 250 of 250 passed.
  `ProtectionMutants` shows that the stories notice when a check is removed.

## Wrong guesses

- The first story of the replay passed on the old code. It left the cut folder empty, and the judge never pins an empty folder.
- The oracle first asked whether an object's present mark was approved. A history approved a made-up commit and then rebuilt again, so it has to remember every mark.
- The mutants `one_question` and `old_questions` survived their stories after the fix, because a second check then kept the objects. Each has a new story that only its own check passes.

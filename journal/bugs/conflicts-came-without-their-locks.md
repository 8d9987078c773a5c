# A prepare with `keepLocks` could report conflicts without holding its locks

- **Found by** an independent tester (a model), in a record of calls at 4,400 commits/s. In 7 of 2,257 cases another commit came between a conflict and its resolution, with no election. Nothing wrong was stored: the second `prepare` met a conflict again.
- **Cause.** The gateway asked for the locks only if its first, quick validation passed or found a conflict. If that found another fault, such as a link to an object that a store had yet to receive, and the final one found a conflict, nobody had asked.
- **Fix.** Such a conflict is not final. The gateway asks for the locks, and validates once more. Taking them at every fault would leave them held after a plain refusal.
- **Test.** `PrepareStoriesTest.locksAreKeptAlsoIfTheFirstValidationFoundAnotherFault`.

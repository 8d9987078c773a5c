# Orphans left their question by passing through a folder that was cut

- **Found by** an independent tester (a model), on real processes. Release 0.3.0 has it too.
- **How it showed.** A detach of 41 objects awaited approval. A folder was cut, the documents were moved into it and deleted there, five at a time, and the folder was pasted. If the judge saw all that at once, 40 went unapproved.
- **Cause.** The judge pinned the folder, so it counted as reachable. The links revived the orphans, and each delete was a small detach. The oracle excused exactly this.
- **First fix, since replaced.** While a question is unapproved, `Moves` rejects a pin whose verdict revives anything, or that outlasts its verdict. It also rejects one that follows a commit past the limit in the same verdict.
  Pinning nothing while a question stands was rejected, since every large move would then be walked twice.
- **What it costs.** During a question, a move that shares its batch with a relink is judged as a detach and a relink.
- **Test.** `RebuiltQuestionStories.whatPassesThroughAFolderThatIsCutGoesOnWaiting`, which failed before. `Protections` has lost its excuse.

## Three more cases

A second independent tester (a model) then showed three more cases on real processes. In each, 40 objects went unapproved under a limit of 10.

| case | fault needed | cause, by reading |
| --- | --- | --- |
| The cut itself is past the limit. Documents are dropped from the folder five at a time, and it is linked again | None, for a folder of 60,000 | The pin makes the cut orphan nothing. `Moves.distorts` looks at each commit inside, and not at their sum |
| The first history, with the limit set after the paste | The same | `mayReviveWhatWaits` knows only the limit of that moment |
| A large detach is first asked about inside the move | A frozen collector | The batch ends before that detach, with a pin that cannot be taken back |

**Cause.** Under a pin, one commit can get the orphans of another. Each earlier fix listed some of the cases in which that matters.

**Fix.** One rule replaces that list. A pin stands only if its own verdict reaches the paste, and no commit from the cut through the paste orphans anything.
Every mark then ends as it would without the pin, so neither the limit nor the judge's speed matters. No format changes.

| option | built | result |
| --- | --- | --- |
| Reject each pin under which something is revived | no | It misses the first case |
| Compare the sum of the orphans under a pin with the limit | no | It misses a limit that is set later |
| Reject a pin only if an orphan's supports lead to the cut folder | written, never run | More code, and no simple oracle |

**What it costs.** Under load, some commit nearly always orphans something between a cut and its paste. The folder is then walked twice, and a batch that holds such a move is judged twice. None of this was timed.
If the folder is past the limit, its question appears and then ends with the paste, with no approval.

**Tests.** `LimitInAMoveStoriesTest` has the three cases, and each failed before the fix. `JudgeOracle` refuses any orphan under a pin. The mutants `no_pin_over_orphans` and `no_pin_beyond_its_verdict` remove the two halves of the rule.

Five stories expected a pin over orphans. They now expect what the judge finds when it sees the commits one by one.
Four mutants were removed, since their stories no longer depend on their checks: `all_or_no_pins`, `pin_holds_in_large`, `no_pin_over_a_question` and `questions_in_moves`.
The checks stay. So does the other code for commits under a pin, because a judge of 0.3.0 can leave such a pin during an upgrade. No story makes one.

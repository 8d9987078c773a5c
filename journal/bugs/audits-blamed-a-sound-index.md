# Two audits blamed a sound index

- **Found by** seeds 14085 and 26067. A false alarm loses nothing, but reclaiming stops for a rebuild.
- **One copy, two checkpoints.** A collector lost its disk between two of the audit's questions, replayed the log, and made a checkpoint at the same marker. It had applied other [parked releases](../parked-releases.md) by then, so the two answers did not add up.
  A copy that differs is now read again, and only a second difference counts. Naming each checkpoint in every call would be exact, but changes a dozen messages.
- **A marker inside a verdict.** The judge logs a commit's new supports first, and then the verdict that takes their marks away. Between them an object's support has a mark.
  That is now excused if the support hangs from an object that an unjudged commit has used, by the same walk that excuses its mark.
- **Tests.** `ParkedReleaseStoriesTest.anAuditDoesNotBlameACopyWhoseDiskGoesBackBetweenItsQuestions` and `AuditStoriesTest.aSupportWithAMarkIsExcusedOnlyIfAnUnjudgedCommitMayHaveLinkedItAgain`.

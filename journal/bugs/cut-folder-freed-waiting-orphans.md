# Orphans left their question by passing through a folder that was cut

- **Found by** an independent tester (a model), on real processes. Release 0.3.0 has it too.
- **How it showed.** A detach of 41 objects awaited approval. A folder was cut, the documents were moved into it and deleted there, five at a time, and the folder was pasted. If the judge saw all that at once, 40 went unapproved.
- **Cause.** The judge pinned the folder, so it counted as reachable. The links revived the orphans, and each delete was a small detach. The oracle excused exactly this.
- **Fix.** While a question is unapproved, `Moves` rejects a pin whose verdict revives anything, or that outlasts its verdict. It also rejects one that follows a commit past the limit in the same verdict.
  Pinning nothing while a question stands was rejected, since every large move would then be walked twice.
- **What it costs.** During a question, a move that shares its batch with a relink is judged as a detach and a relink.
- **Test.** `RebuiltQuestionStories.whatPassesThroughAFolderThatIsCutGoesOnWaiting`, which failed before. `Protections` has lost its excuse.

## What is left

Both were only read in the code.

- A pin that is logged before its paste is judged cannot be taken back. A detach that is first asked about inside that same move can still lose orphans in this way.
- A live subtree that is moved into the cut folder, and deleted there in pieces, counts as those small deletes. It would without the cut too, and nobody was ever asked about it.

# A lost body was restored as a sound, empty one

**Found by** a model, by reading the manual against the promises.

**How it showed.** A body was damaged in every copy. A cluster that was restored from the backup, an export or a salvage served it as empty, and its status counted nothing. Only the command's exit code had said otherwise. `restore-subtree` did the same.

**Cause.** An export had no way to say "lost", and neither had the call that loads a store.

**Fix.** Exports have a record for a lost object, and a load names its lost objects. The store writes one byte under a checksum that no single byte has, and lists it as lost. So every check, repair, new copy and salvage finds it damaged, with no code of its own. `restore-subtree` goes through the API, which cannot write a lost body, so it refuses unless it gets `--lost-as-empty`.

A backup's page names lost ids, not versions. An object that was mended with an empty body in the same page is told apart by its checksum.

**Other options.** A flag in the header changes the rows' format, and every reader of them. A row in the list of damage alone is not copied to a new store, and the empty body would pass its check.

**Cost.** Earlier releases refuse an export that has a lost object. Exports that they wrote do not say which bodies were lost, and still load them as empty. A restore does not search older stretches for a sound copy until they expire; `--at` finds it.

**Tests.** `TransferStoriesTest.aBodyThatIsImportedAsLostStaysLostThroughRestartsAndNewCopies`, `SubtreeRestoreTest.aLostBodyDoesNotStopTheBackupAndStaysLostInWhatIsRestored`, `ImportFileTest`, `BackedUpStateTest`.

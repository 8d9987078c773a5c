# A large detach was not listed if a folder below its top had parent pointers

- **Found by** an independent tester (a model).
- **How it showed.** 20,002 detached objects stayed out of the status and its alert for the whole window.
- **Cause.** A bounded search leaves out a few wide referents that it cannot decide. The early probe took that for a small set.
- **Fix.** What the probe cannot decide counts as large.
- **Cost.** One paced early search for each such commit, within the budget for wasted early work.
- **Test.** `EarlySweepStoriesTest.itIsListedThoughItHangsFromAFolderWithParentPointers`.

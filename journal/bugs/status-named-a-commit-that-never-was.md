# After a rebuild, the status named a commit that never was

- **Found by** an independent tester (a model), on real processes, before any release had it.
- **How it showed.** A pause kept a detach past its window, and the index was rebuilt. `preview` said "not known" under DETACHED BY, but `status` gave a TID there that was not the detach's.
- **Cause.** Old garbage is marked with the build's base. `preview` and `explain` hid that TID, and the status did not.
- **Fix.** The status's entry has `foundByRebuild`, and the command and the page then say "not known". Giving 0 for `commit` would have lost the name that an approval needs.
- **Test.** `DetachStatusStoriesTest.whatARebuildFindsDetachedWithNoVerdictIsNotShownAsTheWorkOfACommit`.

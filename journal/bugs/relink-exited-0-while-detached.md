# `relink` exited 0 for an object that stayed detached

- **Found by** an independent tester (a model).
- **How it showed.** Under a parent deep in a large detached set, the command printed success, and the object was reclaimed a window later.
- **Cause.** Only the fate `DETACHED` counted as failure. `explain` says `UNDECIDED` after 0.7 s, and may also fail.
- **Fix.** `relink` and `restore-subtree` exit 0 only for `REACHABLE`. Otherwise they say that the link is made and its fate not known. The cost: a relink at the far end of a very long live chain exits 1 too.
- **Test.** `UnsureAnswersTest.relinkSucceedsOnlyIfTheRootIsKnownToReachTheObject`.

# After a partial build, old garbage was blamed on a commit

- **Found by** an independent tester (a model), who read the code and then showed it in the simulator. It was never released.
- **How it showed.** `preview` named a commit for garbage whose commit nobody knows, such as that of an import. The TID could be that of an innocent commit. It depended on which partition answered. Nothing was reclaimed wrongly.
- **Cause.** Such garbage is marked with a made-up TID, and every partition must know those, since any may describe the others' orphans. A partition that was built alone learned only the TIDs of its own orphans.
- **Fix.** A partial build reads the ledger's history to its end, and takes all of them.
- **Tests.** `PartialBuildStoriesTest.garbageOfNoKnownCommitIsBlamedOnNone` failed first.

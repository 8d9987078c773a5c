# A salvage withdrew the declaration that bodies hold ids

- **Found by** an independent tester (a model).
- **How it showed.** After a salvage and an import, `relink` was accepted in a database that had declared. Nothing warned.
- **Cause.** Only the ledger knew of the declaration, and a salvage has no ledger.
- **Fix.** From cluster version 5 on, the leader repeats it in the next topology that it plans. Each store notes it in its folder, beside the database's identity, and `salvage` exports it if any folder has it. That also covers declarations that were made under 0.3.0.
- **Options.** Declaring after every salvage could never be taken back. A warning leaves the default unsafe. Sending the log's record to the stores would miss earlier declarations, and copies that are filled from a peer.
- **Cost.** One field in the topology, and one empty file in each store's folder.
- **What is left.** Stores that never ran with version 5, or stopped before that topology reached them, do not have it.
- **Test.** `SubtreeRestoreTest.theDeclarationThatBodiesHoldIdsStopsNewIdsAndSurvivesEveryWayOut`, whose salvage failed before.

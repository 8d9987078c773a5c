# A refused rename left freed files in the trash

- **Found by** an independent tester (a model), who read the code. It was never released.
- **How it would show.** A store deletes up to 48 files together, by moving each into its `trash` folder first. A disk with no room at all can refuse such a rename, and the node then waits and runs on. The files that had moved already kept their space and their dead bodies until the next restart.
- **Fix.** Those that have moved are deleted, whatever becomes of the rest.
- **Tests.** `FileTest.aDeleteThatFailsHalfwayLeavesNothingInTheTrash` failed first. Another refused rename stands in for the full disk.

# The parts of a commit hid the erasure lag

- **Found by** an independent tester (a model), who read it in the code.
- **How it showed.** A store came back after a minute, and the log was cut. The erasure lag fell to 0.4 s, while the ledger's tables still held bodies that had died a minute before. They stayed for 30 s more.
- **Cause.** A commit's parts keep their rows until the log is cut past it. The rows' erasure was dated by that cut, which may come long after their bodies have died.
- **Fix.** It is dated by the commit. After a late cut they are therefore also erased at once.
- **Test.** `LargeTransactionStoriesTest.theErasureLagCountsDeadBodiesInPartsUntilTheyHaveLeftTheLedgersDisks` failed first.

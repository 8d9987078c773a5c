# `preview` gave a due time up to a window too late

- **Found by** an independent tester (a model).
- **How it showed.** It said 40 s for a folder that went in 10, because one document in it had been saved.
- **Cause.** The row took the last use of the walk that found its top, and that walk began at the saved document.
- **Fix.** A row's last use comes from a walk that begins at its top. A top that is met on the way down takes the later of its own use and that of the top above it, which can only be too early.
- **Test.** `ExplainTest.aSaveOfOneDocumentDoesNotPutOffTheDueTimeOfItsFolder`.

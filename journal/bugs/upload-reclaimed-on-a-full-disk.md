# A full disk let a running upload be reclaimed

- **Found by** an independent tester (a model).
- **How it showed.** With a disk full for two windows, an upload ended with `RECLAIMED`.
- **Cause.** Its keep-alive creates an object, which counted as growth and was refused while the window ran on.
- **Fix.** A commit whose only write is an object with references and no body counts as a link.
- **Options.** A keep-alive that edits one object would need a date, and would not help clients of 0.3.0.
- **Tests.** `OutcomeStoriesTest.anUploadsKeepAlivePassesAFullDisk`.
- **Cost.** Such small objects can use up the reserve, as links can.

# Four calls that the manual allows failed

An independent tester (a model) found each with plain use.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Java could not link a document of 300 kB into a busy folder | Above 256 KiB or two parents, it turned edits into whole writes in case parts were needed | It does so only after a `prepare` was `TOO_LARGE` | `ClientOutcomesTest` |
| Java began a large read on a slow link again and again | An attempt had a deadline, which ignores progress | `UnaryAttempt` gives up only after silence, or at the call's timeout | `test_endings.py` |
| A transaction of 40 MiB in parts was `TOO_LARGE` with one edit | The resolved edits were checked against one commit's limits | They are checked against those of parts | `PartStoriesTest` |
| Python's `prepare_work` never sent parts | Only the ZODB storage had that code | The client and the storage share it | `test_prepare.py` |

A longer deadline for reads was rejected, because it would also delay leaving a frozen gateway. The fixes have no known cost.
Java also refuses to send edits to a cluster older than 0.3.0, which would have acknowledged the commit without them.

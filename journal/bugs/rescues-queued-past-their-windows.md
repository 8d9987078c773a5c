# Undos and relinks queued until their windows had ended

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** At two or three a second, some were answered only after their windows.
- **Cause.** Each was charged as the largest read, 128 MiB, so a gateway with under 4 GiB made one at a time. One that waited for a lock held up all others.
- **Fix.** A rescue is tried within a small allowance that never waits, and starts again with a larger one if its objects need it, as a read does.
- **Cost.** A large rescue begins up to four times.
- **Test.** `LargeRepliesTest.relinksReadTheirParentsOnlyWhileThereIsMemoryForThem`, with an empty parent.

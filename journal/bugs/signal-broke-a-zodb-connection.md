# An exception from a signal broke a ZODB connection

- **Found by** an independent tester (a model), with a timer whose handler raises, as a job's time limit does.
- **How it showed.** The next commit hung, or was refused for its own earlier vote. The exception became a `StorageError`, or a read was stale.
- **Cause.** Ending a commit took several steps that could not be repeated: a lock, a slot and a stack of callbacks. An interrupted finish could land later. An interrupted poll lost its invalidations.
- **Fix.** The slot is the only state, an abort can be repeated, and each poll ends a commit that was left over. An interrupted finish is completed. After a failed step between transactions, all objects count as stale. A record is called unreadable only if it fails twice.
- **Test.** `test_a_request_may_be_interrupted_at_any_step` raises at each call inside the storage in turn.
- **Other option.** Blocking signals during a commit would keep a time limit from ending a call that hangs.
- **Cost.** A connection loses its cache after such an exception in a poll.

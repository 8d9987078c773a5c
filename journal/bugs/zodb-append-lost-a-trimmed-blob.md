# An append lost a blob's content, once its local copy had been trimmed

**How we knew.** An independent tester (a model) removed the copy of a loaded blob, as the trimming does, and appended `!` to `kept`. The first attempt raised `FileNotFoundError`. The second committed `!` alone.

**Cause.** For `a` and `r+`, ZODB's `Blob.open` makes an empty working file, and then copies from the name that it got when the object was loaded. When that fails, the blob keeps the working file and is not marked as changed, so no abort resets it.

**Fix.** `_blob_edits.py` wraps `Blob.open`, and asks the storage first. Invalidating blobs at each transaction was rejected: that closes files which are still being streamed, and leaves long transactions exposed. A lock on each copy would need a descriptor for each loaded blob.

**Found with it**, each with a test in `test_blobs.py`:

- The temporary folder stayed for good, with users' content, when a program ended without `close`. And a parent's `close` removed it under a forked child. Now the processes share a lock on it, and the last to leave removes it. One that is killed still leaves it.
- Once the folder had been removed, every blob failed until a restart. It is now made again.
- A process that stalled for a window in an upload got a plain `StorageError`, and one that read a blob which was replaced a window ago an `OSError`. Both are now the `ReadConflictError` that the manual promises, so Zope tries again.

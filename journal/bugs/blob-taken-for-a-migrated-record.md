# A blob that ended like a migrated record could not be read

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A blob whose content, or any of its chunks, ended with `serial/1` was committed. Every other machine then got an `OSError` when it read, exported or overwrote it. The stored bytes were whole.
- **Cause.** Our fix for serials that an operator's undo turned back. `SiteClient` takes an old serial off each body that ends with that mark, and the chunks of blobs were read through it. The mark is safe only for pickles, which end with a full stop.
- **Fix.** Attachments are read by the plain client's method. The storage's undo and its cache also look at chunks, but the first only compares two readings and the second never gives one out.
- **Test.** `test_a_blob_may_end_like_a_migrated_record` failed without the fix.

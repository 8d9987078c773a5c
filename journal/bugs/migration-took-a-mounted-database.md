# A migration took a mounted database for the main one

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A `zope.conf` had its main database in an `%include`, and a mounted one inline. `--finish` copied the mounted one, and exited with 0.
- **Cause.** The command took the only storage that it saw, and it reads no included file.
- **Fix.** Beside an `%include`, it takes only a storage that is mounted at `/`. Otherwise it asks for a file with just the wanted storage.
  Following the includes was not built: the file would then have two storages, and be refused anyway.
- **What it costs.** A `zeo.conf` with an `%include` is refused too.
- **Test.** `test_a_mounted_database_is_not_taken_for_an_included_main_one`, which failed before the fix.

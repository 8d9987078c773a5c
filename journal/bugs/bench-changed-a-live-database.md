# A benchmark changed a database that was in use

- **Found by** an independent tester (a model), in the manual. With `--dir` or `--url`, `bench` sets the sweep limit, shortens the window and ends every pause. Only a warning guarded that.
- **Fix.** It refuses a database that has had a commit or an import, before it changes anything. `--even-if-used` overrides that. Orders are no commits, so a script may still set the sweep limit first.
- **`chaos` had a weaker check,** for a root with references or for reclaimed objects. It passed a database whose content was all in the root's body or in the trash. Both commands now use `TestCluster.isUnused`.
- **Not chosen.** Accepting a database that only benchmarks have written would need a mark that an application could not have made, and the application may have joined since.
- **Test.** `UsedDatabaseTest`.

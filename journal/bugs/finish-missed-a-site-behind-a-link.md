# `--finish` missed a site behind a symbolic link, and three smaller faults

**Found by** an independent tester (a model).

## The migration ended while the site still ran

- **Cause.** ZODB puts its lock beside the name that it was given. The command tried only the lock beside its own name for the file, and took a missing or free one for "no client".
- **Fix.** It tries the locks beside both the name and the file, and looks in `/proc` for a process that has the file open for writing. If it can see neither a lock file nor the owner's processes, it refuses.
- **Option that lost.** A read lease, which Linux refuses while anybody has the file open for writing, would also see into other containers. But NFS refuses leases in the same way, which would bar the migration for good. That is from the documentation, and was not tried.
- **Left.** A site is missed if it opens the file under another name, runs as a user or on a machine that the command cannot see, and commits nothing during the command, and the command's user owns the file or an old lock lies beside it. `--release` notices its later commits.
- **Test.** `test_file_clients.py`, whose case with a hidden process is expected to fail.

## The others

| how it showed | cause and fix | test |
| --- | --- | --- |
| Neighbours that were restored oldest first came back in reverse | The folder just before a deletion lacks what was deleted earlier. For such a neighbour the command steps back through the folder's versions to when it left. Going by the next item in place of the previous one only moves the fault | `test_neighbours_that_are_restored_oldest_first_keep_their_order` |
| A transaction whose lease ended while it was sent got `ConflictError: an object stayed locked`, so Zope sent it again | An ended lease was handled as a wait for the root's lock. After the timeout it is now a `StorageError` that says what happened | `test_a_vote_whose_lease_keeps_ending_is_no_conflict` |
| On Python 3.12.1, a commit in an `atexit` handler failed | The threads that renew a lease and keep an upload could not start. The commit goes on without them, and is refused if it outlasts either | `test_a_commit_needs_no_new_thread` |

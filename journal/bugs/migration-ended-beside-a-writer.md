# `--finish` ended the migration while a worker went on committing

**How we knew.** An independent tester (a model) left one ZEO client storing an order every four seconds. The command copied some of those orders, and then ended the migration. The later ones were lost.

**Cause.** It compared the last transaction only with the last round's, which was milliseconds old.

**Fix.** The last transaction must be the same at the command's start, before the final check and after it. The ZEO server must also count no other client of the storage, which catches an idle worker.

**Not chosen.** Waiting for a quiet period only moves the limit to slower workers. Locking the old database for good would be a write, and would end the way back.

**Cost.** Read-only clients of ZEO must stop too, since the server's count does not tell them apart.

**RelStorage** has no list of its clients, but its database has. The command closes its own storage, and counts the other sessions of PostgreSQL or MySQL, or tries the lock of SQLite's file. It refuses if it cannot tell: on Oracle, on a standby of PostgreSQL, or without MySQL's `PROCESS` privilege.
Every session counts, since a DSN may give a client any name. For a monitor or a connection pool, the operator gives `--clients-stopped`. A commit during the run is refused even then.

**A job that connects after the end.** It can write to the old database with any storage, and `--release` did not look. So the operator could finish the whole procedure and never hear of it.
Now the manual fences the old database before the site starts, and `--release` compares its last transaction again. It lists the late writes in `late.csv`, and releases nothing.

| option | why not |
| --- | --- |
| Copy the late commits | The site may have changed the same objects |
| Let the command fence the database | It would write to it, or change a server's accounts, and it promises only to read |
| Keep the old storage's section in the work folder, since `zope.conf` no longer has it | It may hold a password, which the fence changes anyway. A `Data.fs` is found by its name. For any other, the operator gives it or its file |

A test that a late write reaches the cluster or is refused was expected to fail, since no program that only reads can do either. `test_a_job_that_writes_after_the_end_stops_the_release` replaces it, and failed before the fix.

**Tests.** `test_only_a_primary_that_is_left_alone_ends_it`, `test_an_idle_client_of_relstorage_stops_it` for SQLite, and `test_an_idle_client_is_seen_until_it_leaves` for PostgreSQL. MySQL 9.6 was tried by hand, with and without the privilege. Oracle and a standby were not.

# A way out for ZODB

The storage had no `iterator` or `record_iternext`, so `zodbconvert`, `zodbupdate` and `zodbverify` could not work, and a site could not leave.

| choice | why |
| --- | --- |
| Walk from the root, at one snapshot | The API lists no objects, and orphans should not come along. The walk follows Winnow's references, so it also finds what an unreleased migration keeps |
| Note ids and serials in a temporary SQLite file, and read the records again | Tools want the order of oids or of serials. Keeping the records would take the database's size on the client |
| One transaction for each serial, marked as packed | A serial is the modification time, and the destination must not undo such a transaction |
| A hold from the snapshot, renewed while it is read | It needs the operator's token. Without one, a run that outlasts the window fails and says why |
| Refuse a `start` or a `stop` | An orphan that is linked again has an old serial, so `--incremental` would leave it out |
| `loadBlob` checks the iteration's snapshot | ZODB's copy takes a `POSKeyError` for "no blob", and would go on without it |

`test_way_out.py` runs the real tools, into a FileStorage and both kinds of RelStorage. A Plone site of 140,231 objects was converted in 19 s on four crowded cores, and `zodbverify` passed on it.

The distribution is now `winnowdb`, since `winnow` on PyPI is another project's. ZODB is its extra `zodb`.

# A `.zexp` export silently left objects out

**How we knew.** An independent tester (a model) exported a folder for longer than the window. The file was well formed, and had 397 of 3,000 documents. An outage did the same, and so did an interrupt. Zope's copy and paste uses the same method.

**Cause.** ZODB's `exportFile` takes any exception from `load` for a dangling reference.

**Fix.** `_exports.py` wraps the method. The first failure stops the export before its end mark, and is raised. A `POSKeyError` passes only if the cluster never had a record for that oid, since a historical connection also raises it for an expired version.

**Not chosen.** Failing the transaction's commit would miss an export that is followed by an abort, as most are. Reading on from a newer snapshot would mix two states.

These are the places where ZODB 6.5 and `persistent` catch a storage's error and do not raise it again:

| place | what it hid | what we do |
| --- | --- | --- |
| `exportFile` | Every error of `load` | As above |
| `tryToResolveConflict` | Every error of `loadSerial`, as a `ConflictError` | `merge` raises the real error |
| `DB.__init__` and `WeakRef` | A `KeyError` | Nothing, since an outage or an expired snapshot is no `KeyError`. A historical connection past the window acts as after a pack |

`Connection` also calls `poll_invalidations` after a commit's outcome is fixed. `Reader.advance` already puts a failure off until the next load.

**Cost.** One more read for each dangling reference in an export.

**Tests.** `test_swallowed_errors.py`.

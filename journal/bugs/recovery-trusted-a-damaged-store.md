# A forced recovery relied on a damaged copy

**How we knew.** An independent tester (a model) damaged four bytes of a table on the only store that was not ahead of the kept log. The recovery went ahead, and that partition never served again. The sound stores replaced their other partitions, so `salvage`, which had worked before, failed too.

**Cause.** The command asked each copy only for its position. A copy that had lost a file, had erased early while it caught up, or had stopped inside an import, would have counted too.

**Fix.** Before it changes anything, the command reads back one surviving copy of each partition that has a copy which is ahead, silent or behind the log. `CopyReadBack` reads every row, and all that a new copy would ask for. A damaged body passes only if another store gives that version, since that store hands it over before it deletes its old data. A copy inside an import never passes. The command then surveys the ledger and the stores again, and stops if they have changed.

A copy that has not seen the log since its start serves nobody. It answers these few requests all the same, but only to a caller that has no topology.

| option | why not |
| --- | --- |
| Refuse copies that are known to be damaged | Nobody knew of this damage |
| A new request, with which each store checks itself | It would be faster, but could not be sent at cluster version 4, and a cluster with no ledger cannot finalize |
| Refuse any damaged body | It would force a salvage where the stores mend each other |
| Keep all old generations until every partition has been copied | It doubles the space, and a salvage reads only each store's newest generation |

**A wrong guess.** The first version passed its test of the refusal, and refused a sound store. `Extended` did not pass the new method on, and the store in that test happened to serve.

**Cost.** Up to one copy of the database passes through the command's machine, while the cluster is down. That was not timed on a large database. A store that runs 0.3.0 can be read back only if it happens to serve, so it may have to be started on the newer program.

**Fixed later.** The one copy could still [fail after the check](recovery-deleted-what-salvage-needed.md), or have been [away for all of an import](recovery-relied-on-a-store-that-missed-an-import.md).

The check also refused the whole recovery for a body that was damaged in every copy, as an independent tester (a model) read in the code. Such a body passes once every store has answered, since the recovery does not lose it.
`aBodyThatNoStoreHasIsAFaultOnlyWhileOneIsSilent` failed before.

**Tests.** `ForceRecoveryTest.itRefusesToRelyOnACopyThatIsNotWhole`, and `ReadBackStoriesTest`.

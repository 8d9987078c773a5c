# `restore-subtree` copied a document again with its folder

- **Found by** an independent tester (a model).
- **How it showed.** A document was restored and edited, and then its folder was restored. The root reached two copies. The other order did the same.
- **Cause.** Only a run's tops get [a marked id](subtree-missed-a-moved-copy.md), and a run looked only for the marks of its own tops.
- **Fix.** If two runs share an object, the earlier one's top is that object or stood above it. So a run looks for the marks of all its members, and of all reclaimed objects that have led to one.
- **Options.** Marking every copy would scatter the new ids, which makes stores several times slower. Referring to the existing copy is impossible for a member that was no top, since only the map knows its id.
- **Cost.** One more reading of the state for each level of deleted folders above the members, and one besides. The ten million ids that may be asked for are shared among all those objects. So after a restart of the ledger, the backup must more often be brought up to date first.
  A restored folder that once held the document, and had dropped it, also makes the command ask for `--again`.
- **What is left.** A folder that was reclaimed before the state's base is not seen.
- **Test.** `SubtreeRestoreTest.aDocumentAndItsSiteDoNotBothComeBackUnasked`, which failed before in both orders.

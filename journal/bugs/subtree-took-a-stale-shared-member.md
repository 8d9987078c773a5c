# `restore-subtree` took a stale version of a shared document

- **Found by** an independent tester (a model).
- **How it showed.** A document outlived the top in a second folder, and was saved there. It came back without that save, and the command exited 0.
- **Cause.** The search for later versions ran only if there were several tops.
- **Fix.** It runs whenever the command chooses the state, and the refusal names the objects.
- **Not chosen.** Taking each object's last version would join states that never existed together.
- **Cost.** The command reads all the backup's later files, and a damaged one among them makes it need `--at`.
- **Test.** `SubtreeRestoreTest.aSharedDocumentThatOutlivedTheTopDoesNotComeBackStale`, which failed before.

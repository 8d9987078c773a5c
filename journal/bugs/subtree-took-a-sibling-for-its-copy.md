# `restore-subtree` took a sibling for an earlier copy

- **Found by** an independent tester (a model).
- **How it showed.** In a folder of 30,000 documents whose ids were hashes, the first run for one document in 1,100 was refused as a second copy.
- **Cause.** A copy is known by 24 bits of its id and by its unused neighbours. Among scattered ids, all neighbours are unused.
- **Fix.** A copy's id is handed out after the original has gone, so it is above every id in the restored state. Lower ids do not count.
- **Cost.** A real second copy is refused only after the backup has been read. The gateway makes the same check when it links, and does not know that bound. If it names such a sibling, the command checks the parent itself and links without the gateway's check, so two runs at that very moment could both link.
- **Not chosen.** Sending the bound needs a new field of `relink`, which gateways of 0.3.0 refuse.
- **Test.** `SubtreeRestoreTest.aSiblingWithTheMarkAndNoNeighboursIsNotTakenForACopy`, which failed before.

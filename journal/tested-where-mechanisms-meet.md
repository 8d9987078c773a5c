# Rotation, edits, backups and full disks, tried together

An independent tester (a model) read the newest mechanisms, and tried some on real processes. Each row is one run.

| trial | result |
| --- | --- |
| 5,290 commits that edit lists of 5 to 2,500 references, some of them prepared, and 254 aborted ones. Meanwhile a store and the backup were killed, and the credentials were rotated step by step, on loopback | The feed, the final lists and restores at two TIDs matched a model. No commit failed |
| That rotation was killed at the last restart of step 2, and run again | [It took two steps](bugs/resumed-rotation-took-two-steps.md) |
| The monitoring token on 33 calls over HTTP | All but the status were `FORBIDDEN` |
| A store's disk filled after a prepare of 4 MB | It was renewed and finished. A new prepare that grows was refused |
| Edits of 600 wide lists on that disk | [They took nine times what was counted](bugs/edits-overran-a-full-disk.md) |

In the simulator, `JudgeHistoriesTest` now has a judge that is seconds behind on 81 partitions, so the oracle checks verdicts that rest on sketches, neighbours and hedged calls.

**Only read, and nothing found:** pieces that are sent again, marks that pass from store to store, the purge by ranges, relayed survivors, and the page's actions.

**Not tried:** those and the judge on real processes, the page in a browser, and a rotation with TLS or on separate machines.

**A lead, by reading.** `restore-subtree` builds the whole list for each edit in the backup's log, so its time grows with the edits times the list's width.
`FormerParents` needs only what each edit added and dropped.

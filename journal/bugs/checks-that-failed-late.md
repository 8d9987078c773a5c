# A checked record and a seed that are not explained yet

**Open,** and without tests. Both ran on `0da5d9ab`.

The record had three minutes of load from 96 editors, with five stores and faults. Its checker was written for 0.4.0, and reported these:

| rule | broken | our reading, which is not confirmed |
| --- | --- | --- |
| Accepted writes and checks had the version | 1 of 692,301 | A transaction in parts checked one object twice, at two versions, and wrote it at the newer. Its client may have renewed only one of the two checks in its own record after a conflict |
| An undo overwrites nothing that was written since | 1 of 174 | An object that holds exactly what the commit left is no longer a conflict |
| An undo detaches no work of another commit | 1 of 162 | Perhaps the same |
| Lists show the metadata of commits and versions | 269 of 2,457 | Undos now carry a note. The two samples that we read were such |

**Seed 5151** was the oracle's mistake. A commit had linked an orphan again, and its undo would have detached that. The commit had just left the window, and something had been reclaimed since, so the gateway could not tell that the object had been in the trash, and refused.
The oracle allows that, but looked for what the undo would cut off only at later commits, and there was none. It now also looks at the call's start.

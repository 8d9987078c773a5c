# A checked record and a seed that are not explained yet

**Open,** and without tests. Both ran on `0da5d9ab`.

The record had three minutes of load from 96 editors, with five stores and faults. Its checker was written for 0.4.0, and reported these:

| rule | broken | our reading, which is not confirmed |
| --- | --- | --- |
| Accepted writes and checks had the version | 1 of 692,301 | A transaction in parts checked one object twice, at two versions, and wrote it at the newer. Its client may have renewed only one of the two checks in its own record after a conflict |
| An undo overwrites nothing that was written since | 1 of 174 | An object that holds exactly what the commit left is no longer a conflict |
| An undo detaches no work of another commit | 1 of 162 | Perhaps the same |
| Lists show the metadata of commits and versions | 269 of 2,457 | Undos now carry a note. The two samples that we read were such |

**Seed 5151** has an undo that is refused because it would cut off an object, where the oracle sees no such object. The commit had just left the window. The same seed passed on `69897877`, as did 10,000 in all.
The refusal loses nothing. [The last change to that check](undo-missed-a-parent-of-its-own-commit.md) is the first suspect.

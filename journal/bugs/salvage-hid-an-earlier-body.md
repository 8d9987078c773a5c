# `salvage` left behind a body that two stores had whole

**Found by** an independent tester (a model). The second case was found by reading the code.

| how it showed | cause | fix |
| --- | --- | --- |
| Only the furthest of three killed stores had a document's last save, and that body was damaged. The file had it as lost, and nothing had the body before it | Only copies of that very version were looked for | The newest earlier body that is whole, in any generation of the same history, goes into `FILE.earlier.jsonl`. The export still has the object as lost, and the exit code is 1 |
| A body was given as lost although an older generation had that very version | Generations were looked for only beside the copies that were chosen | Every readable generation on every disk supplies bodies, which are checked against the snapshot's header |

| option | why not |
| --- | --- |
| Name the folders to leave out | The first fix. A folder may also have the only copy of another partition, and an operator who removed the folders lost the body |
| Go back to the earlier TID by itself, as for a damaged table | It would drop acknowledged commits to every other object, for one body |
| Put the earlier body in the newer snapshot | A restore would serve a state that never was. The tester's script asks for this or the option above, so it still fails as written |
| Give the earlier version's own references | Writing them back would detach what was linked since |

**A regression, which another tester found.** A second run wrote the export, failed on the first run's `FILE.earlier.jsonl`, and printed neither its TID nor the lost ids.
That name is now refused before the export is written, and any later failure of that file is a warning beside the report. Taking a free name instead would leave the old bodies under the name that the manual gives.
`BackupTest.theFileOfEarlierBodiesNeverCostsSalvageItsReport` covers both.

**Cost.** Each lost object is looked up twice more.

**Tests.** `SalvageStoriesTest`: `ifOnlyADamagedStoreHasAVersionTheOneBeforeIsKeptApart` and `soDoesOneBesideACopyThatIsPassedOver`.

# Open: what a partial relink leaves before the first count goes without approval

- **Found by** reading, and then shown in the simulator.
- **How it shows.** Under a limit of 10, one commit detaches 15 objects, and 5 are linked again at once. Nobody is asked, and the other 10 go when their window ends. No more than the limit is ever lost that way.
- **Cause.** The count reads the graph as it is. The first comes a tenth into the window, or at its end for a set of under 4,096 objects and during a pause.

| option | verdict, by reasoning; none was built |
| --- | --- |
| Also count what hangs from the commit's tops that were linked since | Each cut and paste of a large folder that also frees one small object would walk the live folder, and that orphan would miss its ten minutes. It also misses a relink below a top |
| Count in the graph as it was at the commit | The index does not date references, and the stores have pruned that state when the commit is due |
| Count at once | It only shortens the gap, and every cut would be walked before its paste |

- **Test.** `SweepQuestionStoriesTest.aRelinkBeforeTheFirstCountLetsNothingGo`, which is expected to fail.

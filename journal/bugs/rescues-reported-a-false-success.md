# Rescues reported success, and the objects were then reclaimed

**Found by** independent testers (models), with the commands and in a browser. [Checking a rescue](../checking-a-rescue.md) has the design, the options that lost and the cost.

| how it showed | cause | test |
| --- | --- | --- |
| `relink A B --under P` exited 0 though P was in the trash | It looked up only A, which a live page shared. `restore-subtree` did the same | `OperatorCommandsTest` |
| `undo --links-only` exited 1, and then 0 when it was run again | It looked up only what that run had written | `OperatorCommandsTest`, `RescueCheckStoriesTest` |
| After a recursive delete, Undo brought back an empty folder and called that done. So did the command | The subfolders stay under the first commit's mark, and only the top was looked up | the same, and `RescuePageTest` |
| After a rebuild, `relink --commit` said that waiting orphans were linked or reclaimed | An empty mark was read as "there are none". The collectors now report the rebuild's mark that may stand for the commit | `RescueCheckStoriesTest` |
| Undo on an unlinked upload's row reverted a live edit, and left the upload | The page offered any undo that could be planned. It now offers a link if the undo would put no reference back | `RescuePageTest` |
| An undo brought back what had been deleted again, or doubled what had been pasted elsewhere, unnamed | The plan named only the parents. It now names each object that is linked again | `RescuePageTest` |

The simulator's oracle knew that the refusal of `relink --commit` was wrong, but no story made that call after a rebuild. `RescueHistoriesTest` now also compares the verdict on each of its random undos with the true graph.

**The fix caused a crash.** The check explained several objects at once in forked fibers. `fork` passes on only `Unavailable`, so with the collectors down the `Refusal` of `explain` ended the gateway. `SubtreeRestoreTest` showed it. The objects are now explained in turn.

**Left.** What a later commit drops inside the trash stays listed under the first commit and its token. The plan names what it links, but does not say which of those a later commit has moved.

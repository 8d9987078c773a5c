# Naming a detached set that uses keep alive

**Problem.** A use keeps all that it reaches for another window. So one program that goes on saving one page of a detached site keeps the whole site for ever, while the status says that all is well.

With [ranks](ranks.md), such a set always has one queued object without a support, and its use is all that keeps it. That is the trigger. The collector searches from it as if no window were open.
A live object gets a support from that search, and so stops coming back in every window.

| question | chosen | why |
| --- | --- | --- |
| Who counts the two windows? | The ledger's leader, which logs the oldest sets | When uses wander, the queued object moves from one partition to another |
| What names a set from one report to the next? | [Its cuts](bugs/set-in-use-was-never-named.md), its lowest ids or the used object. [Each has its own age](bugs/short-detaches-named-as-in-use.md) | By its lowest id alone, a document that is detached and restored again and again would be named |
| Why not take that commit's age, and need one report only? | A row keeps only its last drop | Moves inside the set overwrite it |
| What bounds the cost? | Short searches are free to run. The leader allows long ones after a window of asking, two in a window | A budget for each partition does not bound a set whose queued object keeps moving |

`InUseStoriesTest` has small and large sets, with one used object and with wandering uses. The cost of a long search on a large real cluster has not been measured.

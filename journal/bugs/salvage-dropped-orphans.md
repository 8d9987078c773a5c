# Salvage dropped orphans that were inside their window

- **Found by** reading. After an accidental detach and the loss of the ledger, the salvaged file lacked the detached objects, although every store had them and the window was open.
- **Cause.** Partitions stop at different TIDs. One that is ahead may have reclaimed its share of a sweep, while one behind has the rest, which then dangles. Taking only what the root reaches avoided that, at the price of every orphan.
- **Fix.** After the root's objects, salvage lists all others, and leaves out only those that lead to a missing object. Those are given as reclaimed.
  That is exact. No copy's floor is past the snapshot, so a reference at the snapshot was not dropped a window before any reclaiming that a copy has seen. It still stood when its target went, so its holder went too.

| option | why not |
| --- | --- |
| Keep all, and cut the dangling references | It would offer half of a reclaimed subtree for re-linking, with references that nobody wrote |
| Go by the open sets | The partition behind may have stopped before the set was opened |
| All references among orphans in memory | A detach of 50 million objects would not fit. `WholeOrphans` keeps a million, and makes passes until one takes nothing out |
| Treat damage among orphans like any other | Listing reads every row, so one bad block would pass over a copy and cost commits, or stop a salvage that used to work |

- **Cost.** One scan of the headers, and at least one more reading of the orphans' references. Not measured at scale.
- **Tests.** Three in `SalvageStoriesTest`, which failed before. `FormatsTest` expected the fixtures' orphans to be absent after a salvage, and now expects them whole.

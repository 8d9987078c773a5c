# Three leads on restore and salvage that lose nothing

**Found by** independent testers (models), by reading. They were judged by reading too.

- **A restore "resets" a lowered sweep limit.** A restore fills a new cluster and changes none of its settings: `SweepLimit` takes only the count of objects from an import. The old limit is not in the backup, like the window and the holds. Nothing is reclaimed until the operator resumes. The command and the manual now say to set all three first.
- **An interrupted restore whose base has expired cannot be finished.** That is so, and right: the cluster holds part of a state that the backup no longer has, and [another state must not be mixed in](resumed-restore-loaded-another-state.md). The cluster has never taken a commit, and the refusal says to start a new one.
- **`salvage` refuses a store that missed over 64 elections.** A copy remembers 64 terms, so nothing shows that such a store is of the same history. If both sides have every partition, it refuses and lists the folders and TIDs of each, and the newer folders alone then do. Choosing the higher TID would be a guess, since a history that was given up can have it. The refusal called the histories different; it now gives both reasons.

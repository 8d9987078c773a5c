# A store that was down throughout its drain was filled again

**Found by.** An independent tester (a model).

**How it showed.** A dead store was drained, and left the status. The next `up` started it, and it was given partitions.

**Cause.** Only the node's folder remembered a drain once the ledger had forgotten the node, and this node had never heard of it.

**Fix.** The topology keeps the name of a drained node that it forgets, unless the node's heartbeat had confirmed the drain. If the node returns with a used
folder, it marks that folder. It joins only when its heartbeat shows that it has read such a topology, and the entry then goes.

**Options and costs.** Keeping the node listed would show a dead node for ever, and would drain a new machine at the same address. An entry whose node never returns
stays, and costs its name and a few bytes in each topology.

**Test.** `DrainStoriesTest`, with the old folder and with an empty one.

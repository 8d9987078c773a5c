# `--dir` with a copy of a folder acted on the original

**Found by** an independent tester (a model).

**How it showed.** `export --dir COPY` wrote the running site's present state. `promote --dir COPY` promoted the real standby.

**Cause.** The commands that call the nodes directly took the addresses and the secret from the folder, and a copy has the same ones. Only the commands that call a gateway checked that its process runs in that folder.

**Fix.** `DirectClient.ledgersRunningIn` makes the same check for a ledger node, with the same code. Every such command and `Visit.local` go through it. A continuous backup and a follower wait until one runs, since they may start first.

**Options that lost.** `cluster.json` names each node's folder, and comparing that is cheaper. But it misses the reverse case, in which the copy runs on the original's ports and the command names the original. Trying the lock of the node's folder could make a starting node fail.

**Cost.** A command that cannot see the nodes' processes, as in another container, needs `--ledgers` and `--secret`. The check is made at the start. A backup that is running goes on with whichever copy of its database takes those ports later.

**Test.** `StandbyTest.aCommandThatIsGivenACopyOfAFolderLeavesTheOriginalAlone`.

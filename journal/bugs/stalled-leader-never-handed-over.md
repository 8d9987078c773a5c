# A leader whose disk stalled never handed over

**Found by** an independent tester (a model).

**How it showed.** With the leader's file system frozen, every commit and the status failed for as long as the freeze lasted.

**Cause.** The leader logged that its disk was slow before it handed over. The line was written on the ledger's loop, to that same disk.

**Fix.** `QueuedAppender` writes every node's log from a thread of its own, and drops the oldest lines when 4,096 wait. Moving that one
line would have left every other line as a way to block a loop. Logback's `AsyncAppender` was tried first, but can be flushed only by stopping it, and a node flushes at its start too.

**Cost.** A node that is killed, or runs out of heap, loses the lines that were still queued. One that stops by itself waits up to 2 s for them.

**Test.** `NodeLogTest.aFileThatTakesNoMoreBlocksNobodyWhoLogs`.

# An export named a body as lost that a returning store had

- **Found by** following a lead in the simulator.
- **How it showed.** A body was damaged on two stores. The third came back behind the log, or after its partition had moved. While a new copy was being filled, an export gave the body as lost.
- **Cause.** Old data was offered only just before it was deleted, and that waits for new copies, which can take hours.
- **Fix.** It is also offered to every serving peer as soon as the store finds itself behind the log, or no longer a holder.
- **Not chosen.** Answering `FetchBody` from old generations: their tables would be opened while they may be deleted, and nobody asks a former holder.
- **Cost.** One more call and save for each peer. A peer that misses this offer gets the later one.
- **Tests.** `LastCopyStoriesTest.aStoreThatIsBehindTheLogSupplies…` and `soDoesOneWhosePartitionHasMoved`. Both failed before.

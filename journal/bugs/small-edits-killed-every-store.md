# Small edits ran every store out of heap, and again at each start

- **Found by** an independent tester (a model).
- **How it showed.** 200 lists had a million references each, which alternated between two ids. Each got one edit of about 100 bytes, which dropped one of the ids. All 200 were acknowledged, and then all three stores died. They died again at every start, so nothing could be read.
- **Cause.** A copy applied a whole pull, up to 1 MiB of the log, and looked at its memory only afterwards. It took a record's size for its cost, but each of these edits leaves megabytes of rows.
- **Fix.** A pull is applied in steps (`LogStep`). Before each share, the state says what it will take beyond its own size (`Expansion`). A step ends before a share that needs more than the step was given, once the copy has too much unsaved, or after 50 ms.
  A share that expands by over 1 MiB waits for a turn in a tenth of the node's heap, and keeps it until the copy is back under its limit. The trial of an edit counts the list that it has to load.
- **Collectors** see only the ids that an edit adds and drops, so they never load its list. Their steps end by the same rules of unsaved bytes and time.

| option | verdict |
| --- | --- |
| Refuse such edits | The records are already in the logs of clusters that have met this |
| Only end the step when the copy is over its limit | Tried. It is enough for one lane, but each of many lanes holds one such commit, and the story with 32 lanes fails |
| Save in the middle of a commit, as the index does | It needs a new kind of row. One commit edits at most four million references, so it is bounded without |
| Steps, and a turn for the whole node | Chosen. Nothing on disk or on the wire changes |

- **Cost.** The rest of a pull is decoded again for each step. Edits of lists with more than about 10,000 references may wait for each other across lanes. Neither was timed.
- **Tests.** `MemoryStoriesTest.smallEditsOfWideListsInOnePullFitInTheHeap` fails if steps admit everything. In every story and seed, the simulator fails a node whose unsaved changes pass half of its heap. It does not see memory that nothing charges.
- **On real processes.** We put a cluster of 0.3.0 into the crash loop, and started its folders with the fix and the same 768 MiB. No node died, and all 200 lists read back with exactly the expected references.

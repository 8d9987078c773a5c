# A burst's index rows waited behind small sets

- **Found by** a run on 64 machines, with 50M documents' objects and a judge that was five minutes behind.
- **How it showed.** The stores freed the burst in 5 s, but the collectors grew by 410 MB. Its references were released after 35 s, and the first of its rows went after 85 s.
- **Cause.** Rows were removed in the order of their sets' Executes. A small set that has overtaken the judge keeps its rows until the judge comes to it, and many had been executed before the burst.
  Meanwhile the burst's parked releases were written alone, as a delta for nearly every block. That was two million writes and 190 MB.
- **Fix.** A set waits only for its own releases. The order protected nothing, since it held only within a partition. What the judge needs is kept by each set's own horizon.
- **A wrong guess.** We first blamed the ranges of the compaction, but none had begun.
- **Test.** `OvertakenRowsStoriesTest.theRowsOfAJudgedSetDoNotWaitForThem`.

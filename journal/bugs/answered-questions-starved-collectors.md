# After a rebuild, answered questions starved the collectors

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A higher limit had answered 1,000 questions. The index was then lost for over a window, while 500,000 uploads were abandoned. In 270 s after the rebuild nothing was reclaimed, and collectors ran out of heap 25 times.
- **Cause.** `OldGarbage.protect` gave each question every top of the old garbage. `QuestionReview` asked about all in one call, which outlasted its timeout, and was made again beside the earlier ones.
- **Fix.** A question gets its own orphans as tops, which the ledger has recorded. It gets all the garbage's tops only if those are fewer, or if it is older than that record.
  A call of the review takes 256 questions or 65,536 tops, a copy works on one at a time, and a failed call is repeated alone.
- **A wrong guess.** I first gave answered questions no tops. But a lower limit makes them stand again, and an approval of the old garbage would then take what had left their tops.
- **Measured** once: all 520,001 orphans had gone 52 s after the rebuild, and no collector stopped.
- **Tests.** `ManyQuestionsStoriesTest`.

# `preview` said that nothing waits while the index was built

- **Found by** an independent tester (a model).
- **How it showed.** For 52 s of a `rebuild` the list was empty and complete. `grace 1s` asked nothing, and 5,001 objects went 60 s into a window of 600.
- **Cause.** A new copy serves as soon as it is written, but old orphans are queued only by the audit that ends the build.
- **Fix.** A preview is incomplete if a build is wanted or under way, before or after its walk. `grace` refuses on any incomplete preview, and now says "not known" and not "at least 0 objects".
- **Test.** `PreviewStoriesTest.duringABuildOfTheIndexAPreviewThatLacksAnOrphanIsIncomplete`, `UnsureAnswersTest`.

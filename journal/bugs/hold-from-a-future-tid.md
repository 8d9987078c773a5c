# `hold add --from` took a TID that was yet to come

- **Found by** an independent tester (a model).
- **How it showed.** A mistyped TID was accepted in silence.
- **Cause.** Only the lower bound was checked.
- **Fix.** A TID past the end of the log is `INVALID`.
- **Test.** `OrderStoriesTest.aHoldCannotStartAtATidThatIsYetToCome`.

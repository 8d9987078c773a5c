# A pipe that reached its two minutes ended with `INTERNAL`

- **Found by** an independent tester (a model).
- **How it showed.** `INTERNAL: RST_STREAM closed stream` after 120 s. The API lists no such error, and replies that were still to come were lost.
- **Cause.** The HTTP server's request timeout. Once a reply's headers have gone, it can only reset the stream.
- **Fix.** The pipe has its own timer. It then takes no more calls, answers those that it has, and ends with `UNAVAILABLE`. A client that takes no replies is still cut off by `ClientConnection`.
- **Options.** Ending a little before the server's timeout would still reset a pipe whose last call is slow. Ending with `OK` would tell a client that its unread calls were taken.
- **Test.** `PipeTest.aPipeWhoseTimeIsUpAnswersItsCallsAndEndsAsUnavailable`. Without the fix and without the test's own time limit, it gets the error above after 120 s.

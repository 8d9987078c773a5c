# A subscription never got past a reply that took over 3 s to arrive

- **Found by** an independent tester (a model), from a lead that was read in the code.
- **How it showed.** At 80 KB/s, a commit of 100,000 objects made `next()` hang up every 3 s and begin the same reply again, until its timeout.
- **Cause.** The limit on silence bounded the whole reply, and never grew.
- **Fix.** It doubles each time that it runs out, up to the client's timeout, and falls back to twice what the last reply took, or 3 s. Passing a second frozen gateway in a row takes 6 s, where it took 3.
- **Options.** gRPC does not show the bytes of a message that is still arriving, except to a tracer that is marked experimental.
- **Test.** `ClientFailoverTest.aSubscriptionWaitsLongerAfterAReplyThatDidNotArriveInTime`.

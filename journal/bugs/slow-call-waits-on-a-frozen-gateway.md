# With one gateway frozen, half of all `preview`, `grace` and `audit` commands hung

- **Found by** an independent tester (a model), who had the clients.
- **How it showed.** Five commands of ten still waited after 90 s, while the other gateway served. Long polls waited out their whole time.
- **Cause.** A slow call has a deadline of up to a day, and relies on keepalives. The kernel accepts a frozen process's connection, gRPC waits for its first frame, and keepalives begin only after that.
- **Fix.** `Connection` cancels a call that may wait long if its connection is not open within `attemptTimeout`. The call then moves on as after any failure.
- **Options.** A probe before each slow call costs every long poll a round trip. `ClientCall.Listener.onReady` is never called for a call with one request.
- **Test.** `ClientFailoverTest.aCallThatMayWaitLongIsNotLeftWithAGatewayThatNeverSpeaks`. The tester's script passes.

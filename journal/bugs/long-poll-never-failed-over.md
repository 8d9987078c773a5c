# A long poll failed with its gateway, and never tried another

**Found by** an independent tester (a model).

**How it showed.** A poll that had waited for longer than the client's timeout failed at once when its gateway was killed.

**Cause.** The time of a healthy wait counted against the time for repeats. `audit` and `preview` had the same fault.

**Fix.** A slow call's timeout runs from its first failure.

**Options.** Adding the call's patience to the timeout would make an audit of a dead cluster repeat for all of that patience.

**Test.** `ClientFailoverTest.aLongPollThatHasWaitedPastTheTimeoutStillMovesToAnotherGateway`.

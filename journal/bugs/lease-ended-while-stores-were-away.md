# A lease ended while the stores were away

- **Found by** an independent tester (a model), who froze the stores for 35 s between ZODB's vote and its finish.
- **How it showed.** The partner committed, Winnow's `finish` was `EXPIRED`, and a moved document was in neither database.
- **Cause.** A renewal is a repeat of the `prepare`, which the gateway validated against the stores before it asked the ledger. The storage swallowed each failure. A lease also ran while every gateway was down.
- **Fix.** Every `prepare` asks the ledger first. `LeasePauses` gives back the time in which the leader hears no gateway. The storage logs each failed renewal as an error.
- **Tests.** `aRenewalNeedsNoStore` and `aLeaseStandsStillWhileNoGatewayRuns` in `OutcomeStoriesTest`.
- **Cost.** One more round trip to the leader for each `prepare`, which waits for no disk. It was not timed.
- **Other options.** A separate call for renewals would not help released clients. Asking the ledger only once validation is slow needs a timer, and a validation that outlives its call.

# Staged parts lost their lease while no gateway ran

- **Found by** two independent testers (models).
- **How it showed.** After an outage of the only gateway, a prepared transaction finished, but staged parts were `EXPIRED`.
- **Cause.** `LeasePauses` gave time back only to prepared transactions.
- **Fix.** It does so for parts too, and for locks that were kept after a conflict. The oracle checks that the leader has really heard no gateway (`GatewaySilence`).
- **Tests.** `OutcomeStoriesTest.aLeaseStandsStillWhileNoGatewayRuns`.
- **Cost.** Two records a second for each such transaction, during the outage.
